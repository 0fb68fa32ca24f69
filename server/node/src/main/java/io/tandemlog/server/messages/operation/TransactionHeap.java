package io.tandemlog.server.messages.operation;

/**
 * Estimates the heap that a transaction occupies at its leaders, which can be a hundred times its
 * frame. Gateways and leaders both charge it. See {@code journal/bugs/memory/commit-memory.md}.
 */
public final class TransactionHeap {
  /** An attempt with its votes and its slot, and the live transaction that a checkpoint decodes. */
  private static final int PART_BYTES = 512;

  /** A pending write, its stream, and that stream's overlay or pending load. */
  private static final int WRITE_BYTES = 384;

  /** A decoded change with its name, and the entry for it in its stream's overlay. */
  private static final int CURSOR_BYTES = 192;

  /** The PREPARE row, the PUBLISH rows, and the decoded copy. */
  private static final int ENCODED_COPY_COUNT = 3;

  private TransactionHeap() {}

  /**
   * Returns the heap of {@code partCount} PREPAREs that have {@code encodedBytes} without their
   * records, with {@code writeCount} unpublished writes and {@code cursorCount} cursors in those.
   */
  public static int estimateBytes(
      int partCount, int encodedBytes, int writeCount, int cursorCount) {
    return partCount * PART_BYTES
        + encodedBytes * ENCODED_COPY_COUNT
        + estimateWriteBytes(writeCount, cursorCount);
  }

  /** Returns the part of {@link #estimateBytes} that the publication of the writes releases. */
  public static int estimateWriteBytes(int writeCount, int cursorCount) {
    return writeCount * WRITE_BYTES + cursorCount * CURSOR_BYTES;
  }
}
