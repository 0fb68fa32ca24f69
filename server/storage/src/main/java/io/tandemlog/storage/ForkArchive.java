package io.tandemlog.storage;

/** Files for an operator, with entries that a group has given up. The node never reads them. */
public interface ForkArchive {
  String DIRECTORY_NAME = "tandem.forked";

  /**
   * Writes {@code bytes} durably at {@code position} of a file, which it creates if needed. Blocks.
   */
  void writeForkFile(String fileName, long position, byte[] bytes);
}
