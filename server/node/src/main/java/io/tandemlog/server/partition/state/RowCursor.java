package io.tandemlog.server.partition.state;

import io.tandemlog.server.messages.ArrayReader;
import java.util.Arrays;

/** Iterates over the {@link Rows} of an entry. */
final class RowCursor {
  /** Reads the current row. The caller need not consume all of it. */
  final ArrayReader body;

  private int type;
  private int endIndex = Rows.HEADER_BYTES;

  RowCursor(byte[] operations) {
    if (operations[0] != Rows.FORMAT) {
      throw new IllegalStateException(
          "an entry has format " + operations[0] + ", expected " + Rows.FORMAT);
    }
    body = new ArrayReader(operations, endIndex);
  }

  /** Returns false after the last row. */
  boolean moveToNext() {
    body.setIndex(endIndex);
    if (!body.isReadable()) {
      return false;
    }
    type = body.readByte();
    endIndex = body.readVarintAsInt() + body.getIndex();
    return true;
  }

  int getType() {
    return type;
  }

  boolean hasRemaining() {
    return body.getIndex() < endIndex;
  }

  /** Returns the unread bytes of the current row. */
  byte[] copyRemaining() {
    return Arrays.copyOfRange(body.getArray(), body.getIndex(), endIndex);
  }
}
