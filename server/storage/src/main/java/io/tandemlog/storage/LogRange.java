package io.tandemlog.storage;

/** The log positions from {@code start} to {@code end} (exclusive). */
public record LogRange(long start, long end) {
  public long getLength() {
    return end - start;
  }
}
