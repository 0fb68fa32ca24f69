package io.tandemlog.cli.io;

import io.tandemlog.protocol.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits UTF-8 input into lines, in bounded memory. It skips blank lines, and removes the carriage
 * return of CRLF and a byte order mark, which concatenated files have on any line.
 */
public final class LineReader {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int READ_BYTES = 64 << 10;

  private final InputStream input;
  private final int maxLineBytes;
  private byte[] buffer = new byte[2 * READ_BYTES];
  private int unreadStart;
  private int unreadEnd;
  private boolean isAtEnd;
  private int lineStart;
  private int lineEnd;
  private boolean isLineTooLong;
  private long lineNumber;

  public LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /** Moves to the next line that is not blank, and returns false at the end of the input. */
  public boolean readLine() throws IOException {
    while (findLine()) {
      lineNumber++;
      int markEnd = Math.min(lineEnd, lineStart + BYTE_ORDER_MARK.length);
      if (Arrays.equals(buffer, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
        lineStart = markEnd;
      }
      while (lineEnd > lineStart && buffer[lineEnd - 1] == '\r') {
        lineEnd--;
      }
      isLineTooLong |= getLength() > maxLineBytes;
      if (isLineTooLong || !isLineBlank()) {
        return true;
      }
    }
    return false;
  }

  /** Returns why the line is unusable, or null. */
  public @Nullable String findProblem() {
    if (isLineTooLong) {
      return "the line exceeds the limit of " + maxLineBytes + " bytes";
    } else if (!Utf8.isValid(buffer, lineStart, getLength())) {
      return "the line is not valid UTF-8";
    }
    return null;
  }

  public boolean isLineTooLong() {
    return isLineTooLong;
  }

  /** Returns the line's number, from 1. Blank lines count. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns the array that holds the line until the next {@link #readLine}. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return lineStart;
  }

  public int getLength() {
    return lineEnd - lineStart;
  }

  private boolean findLine() throws IOException {
    isLineTooLong = false;
    int scannedBytes = 0;
    while (true) {
      int index = unreadStart + scannedBytes;
      while (index < unreadEnd && buffer[index] != '\n') {
        index++;
      }
      if (index < unreadEnd || isAtEnd) {
        boolean hasLine = unreadStart < unreadEnd || isLineTooLong;
        lineStart = unreadStart;
        lineEnd = index;
        unreadStart = Math.min(index + 1, unreadEnd);
        return hasLine;
      }
      if (unreadEnd - unreadStart > maxLineBytes + READ_BYTES) {
        isLineTooLong = true;
        unreadStart = unreadEnd;
      }
      scannedBytes = unreadEnd - unreadStart;
      fillBuffer();
    }
  }

  private void fillBuffer() throws IOException {
    if (buffer.length - unreadEnd < READ_BYTES) {
      int unreadBytes = unreadEnd - unreadStart;
      byte[] target =
          buffer.length - unreadBytes >= READ_BYTES
              ? buffer
              : new byte[Math.min(2 * buffer.length, maxLineBytes + 2 * READ_BYTES)];
      System.arraycopy(buffer, unreadStart, target, 0, unreadBytes);
      buffer = target;
      unreadStart = 0;
      unreadEnd = unreadBytes;
    }
    int readBytes = input.read(buffer, unreadEnd, READ_BYTES);
    isAtEnd = readBytes < 0;
    unreadEnd += Math.max(readBytes, 0);
  }

  private boolean isLineBlank() {
    for (int index = lineStart; index < lineEnd; index++) {
      if (buffer[index] != ' ' && buffer[index] != '\t') {
        return false;
      }
    }
    return true;
  }
}
