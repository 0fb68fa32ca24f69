package io.tandemlog.storage.file;

import java.nio.ByteBuffer;
import java.util.NavigableMap;

/**
 * A flat directory of fixed-size files that are read and written in whole blocks. A creation,
 * rename or deletion is durable only after {@link #sync}. I/O errors are thrown as {@link
 * java.io.UncheckedIOException}.
 */
public interface BlockDirectory {
  /** Returns the alignment of every offset, length and buffer address: a power of two. */
  int getBlockBytes();

  /** Returns an aligned buffer that suits this directory's files. */
  ByteBuffer allocateBuffer(int bytes);

  /**
   * Frees the memory of a page-aligned part of such a buffer. It stays usable, with any contents.
   */
  void discardMemory(ByteBuffer part);

  /** Returns each file's size by name. */
  NavigableMap<String, Long> listFiles();

  /** Creates or replaces a file that reads as zeros. Its size is durable after a sync of it. */
  BlockFile createFile(String name, long bytes);

  /** Opens a file, or throws {@link io.tandemlog.storage.CorruptionException} if it is missing. */
  BlockFile openFile(String name);

  /**
   * Like {@link #openFile}, for reads that may use the page cache. The file must not be written
   * until {@link #dropCachedPages}.
   */
  BlockFile openBufferedFile(String name);

  /** Removes a file from the page cache, which each direct write would otherwise have to do. */
  void dropCachedPages(String name);

  /** Renames a file atomically, replacing {@code newName}. */
  void renameFile(String oldName, String newName);

  void deleteFile(String name);

  void sync();

  long getFreeBytes();
}
