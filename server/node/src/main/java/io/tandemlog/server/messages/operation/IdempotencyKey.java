package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import java.nio.ByteBuffer;

/**
 * An idempotency key and the content that it is bound to.
 *
 * @param scopedName the sender, a zero byte and the key
 */
@SuppressWarnings("ArrayRecordComponent")
public record IdempotencyKey(byte[] scopedName, long contentDigest) {
  /** Names the algorithm of {@code contentDigest}: CRC-32C and CRC-32 of the frame's content. */
  private static final int DIGEST_VERSION = 0;

  public static IdempotencyKey of(byte[] sender, byte[] key, long contentDigest) {
    ByteBuffer name = ByteBuffer.allocate(sender.length + 1 + key.length);
    return new IdempotencyKey(name.put(sender).put((byte) 0).put(key).array(), contentDigest);
  }

  public static IdempotencyKey read(ArrayReader input) {
    int version = input.readByte();
    if (version != DIGEST_VERSION) {
      throw new IllegalArgumentException(
          "the digest version is " + version + ", expected " + DIGEST_VERSION);
    }
    return new IdempotencyKey(input.readBytes(), input.readLong());
  }

  public void write(ArrayWriter output) {
    output.writeByte(DIGEST_VERSION).writeBytes(scopedName).writeLong(contentDigest);
  }
}
