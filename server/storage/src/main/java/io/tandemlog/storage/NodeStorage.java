package io.tandemlog.storage;

import org.jspecify.annotations.Nullable;

/**
 * Everything durable on one node: the log, the store and a metadata blob. Thread-safe. Methods
 * block unless they say otherwise, and throw {@link java.io.UncheckedIOException} on an I/O error.
 *
 * <p>The contents are opened on first use, so that a caller who gets a {@link CorruptionException}
 * still holds this object and can {@link #quarantine} them.
 */
public interface NodeStorage extends ForkArchive, AutoCloseable {
  /** The size limit of the metadata blob. */
  int MAX_METADATA_BYTES = 60 << 10;

  /** Throws {@link IllegalArgumentException} unless the blob has 1 to the maximum of bytes. */
  static void checkMetadataSize(byte[] metadata) {
    if (metadata.length == 0 || metadata.length > MAX_METADATA_BYTES) {
      throw new IllegalArgumentException(
          "metadata has " + metadata.length + " bytes, expected 1 to " + MAX_METADATA_BYTES);
    }
  }

  /** Returns the log, on which the caller runs {@link SharedLog#recover} once. */
  SharedLog getLog();

  KeyValueStore getStore();

  /** Returns the last blob written, or null if there is none. */
  byte @Nullable [] readMetadata();

  /** Replaces the blob atomically and durably. */
  void writeMetadata(byte[] metadata);

  /** Durably raises the {@link DataFormat} to {@code version}, unless it is that high already. */
  void raiseFormat(int version);

  /** Returns the last label written, or an empty string. It does not open the contents. */
  String readLabel();

  /**
   * Stores a short ASCII text that stays readable if the contents are damaged, and that outlasts
   * {@link #quarantine}. A failure is only logged, because the label repeats a value of the store.
   */
  void writeLabel(String label);

  /**
   * Returns whether the files are known to have been copied since the last {@link #acceptFileCopy}.
   * It is false for a snapshot of the volume. Before the first such call, it is true only for a
   * copy with preserved modification times.
   */
  boolean isFileCopy();

  /**
   * Makes the present files the originals, and again every few seconds and at the close. A failure
   * is only logged.
   */
  void acceptFileCopy();

  /**
   * Moves the log, the store and the metadata aside in one atomic step, replacing any earlier such
   * copy. Their old instances are closed, and the getters return new, empty ones.
   */
  void quarantine();

  /**
   * Closes the log and the store after a {@link StoreDamageException}, and makes the store
   * readable. If its damage cannot be undone, a new store replaces it in one atomic step. That one
   * starts with the entries of {@link KeyValueStore#backUpRange}, and {@code salvager} fills it.
   */
  void repairStore(Salvager salvager);

  /** After a {@link ReadOutageException}, makes the next attempt treat failed reads as damage. */
  void acceptReadErrors();

  /** Returns the latest sample of disk usage. Does not block. */
  DiskUsage getDiskUsage();

  /**
   * Returns how long the oldest requested sync has been outstanding, or 0 if none is. The delay is
   * counted from the first call that saw the request, so poll at a fixed interval. Does not block.
   */
  long getSyncDelayNanos(long nowNanos);

  /**
   * Returns the longest time for which a running read, write or sync of any file or of the store
   * has made no progress. The time advances only with the calls, so poll at least every 200 ms.
   * Does not block.
   */
  long getOperationDelayNanos(long nowNanos);

  /** Releases all resources. Unsynced records and unflushed writes may be lost. */
  @Override
  void close();

  /** Decides which parts of a damaged store are still usable. */
  interface Salvager {
    void copyIntactParts(KeyValueReader source, KeyValueStore target);
  }
}
