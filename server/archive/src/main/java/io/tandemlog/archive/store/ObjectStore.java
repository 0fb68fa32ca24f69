package io.tandemlog.archive.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Named, immutable byte strings. A name consists of segments that are separated by slashes. All
 * methods block, are thread-safe, and throw {@link ObjectStoreException} if the store fails. Each
 * request has a deadline.
 */
public interface ObjectStore extends AutoCloseable {
  /** Stores an object durably. Readers see all of it or none, even if this call fails. */
  void putObject(String name, ByteString content);

  /** {@code content} must not change any more. */
  default void putObject(String name, byte[] content) {
    putObject(name, UnsafeByteOperations.unsafeWrap(content));
  }

  /**
   * Returns {@code length} bytes, at least one, from {@code position}.
   *
   * @throws MissingObjectException if the object does not exist
   * @throws TruncatedObjectException if it lacks some of those bytes
   */
  byte[] readRange(String name, long position, int length);

  /** Returns the size of each object whose name starts with {@code directory} and a slash. */
  SortedMap<String, Long> listObjects(String directory);

  /**
   * Returns the names of the directories directly under {@code directory}. It includes each that
   * has an object, and may include empty ones.
   */
  default SortedSet<String> listDirectories(String directory) {
    return ObjectNames.findDirectories(directory, listObjects(directory).keySet().stream());
  }

  /** Deletes an object, if it exists. */
  void deleteObject(String name);

  /** Frees what interrupted writes under {@code directory} have left, which no listing shows. */
  default void deleteAbandonedWrites(String directory) {}

  /** Returns null if other machines cannot reach the store. */
  default @Nullable UrlSigner getUrlSigner() {
    return null;
  }

  @Override
  default void close() {}
}
