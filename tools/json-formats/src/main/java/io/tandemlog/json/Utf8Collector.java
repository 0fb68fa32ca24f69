package io.tandemlog.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes text that arrives in parts. Bytes beyond {@code maxBytes} are counted and dropped. */
final class Utf8Collector extends Writer {
  private final int maxBytes;
  private final List<byte[]> parts = new ArrayList<>(1);
  private long byteCount;
  private long characterCount;
  private long unpairedSurrogateIndex = -1;

  /** The high surrogate that ended the previous part, or an empty string. */
  private String pendingSurrogate = "";

  Utf8Collector(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  public void write(char[] characters, int offset, int length) {
    write(new String(characters, offset, length));
  }

  @Override
  public void write(String part) {
    String text = pendingSurrogate.isEmpty() ? part : pendingSurrogate + part;
    int endIndex = text.length();
    if (endIndex > 0 && Character.isHighSurrogate(text.charAt(endIndex - 1))) {
      endIndex--;
    }
    pendingSurrogate = text.substring(endIndex);
    encodeText(text.substring(0, endIndex));
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}

  long getByteCount() {
    return byteCount;
  }

  /** Returns the index of the first unpaired surrogate, or -1. */
  long findUnpairedSurrogate() {
    return unpairedSurrogateIndex < 0 && !pendingSurrogate.isEmpty()
        ? characterCount
        : unpairedSurrogateIndex;
  }

  /** Returns the encoded text, which must not exceed {@code maxBytes}. */
  byte[] toByteArray() {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    byte[] bytes = new byte[(int) byteCount];
    parts.forEach(ByteBuffer.wrap(bytes)::put);
    return bytes;
  }

  private void encodeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          index++;
        } else if (unpairedSurrogateIndex < 0) {
          unpairedSurrogateIndex = characterCount + index;
        }
      }
    }
    characterCount += text.length();
    byte[] bytes = text.getBytes(UTF_8);
    byteCount += bytes.length;
    if (byteCount <= maxBytes) {
      parts.add(bytes);
    }
  }
}
