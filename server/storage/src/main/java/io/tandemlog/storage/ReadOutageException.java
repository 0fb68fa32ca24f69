package io.tandemlog.storage;

/**
 * Reads fail too widely or too irregularly for damaged sectors, so the stored bytes may be intact.
 * The operation has given up no data, and can be repeated. See {@link
 * NodeStorage#acceptReadErrors}.
 */
public final class ReadOutageException extends RuntimeException {
  /** A longer run of unreadable blocks is an outage. */
  public static final int MAX_DAMAGED_BLOCK_COUNT = 16;

  private static final long serialVersionUID = 1;

  public ReadOutageException(String fileName, long offset) {
    super("reads of " + fileName + " fail at offset " + offset);
  }
}
