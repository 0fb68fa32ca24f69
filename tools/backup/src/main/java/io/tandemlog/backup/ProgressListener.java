package io.tandemlog.backup;

/** Follows a long operation. Calls never overlap. */
public interface ProgressListener {
  /** {@code totalBytes} is an estimate, which can change. */
  void onProgress(long doneBytes, long totalBytes);

  default void onNotice(String message) {}
}
