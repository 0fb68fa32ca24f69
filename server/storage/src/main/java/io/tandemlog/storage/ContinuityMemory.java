package io.tandemlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Memory that outlives a node's process, but not a reboot, and that no copy of its disk includes.
 * It is the only witness that can prove that a restarted node has lost nothing.
 */
public interface ContinuityMemory {
  /**
   * Returns the bytes that the previous process with this disk and data directory left, with zeros
   * up to {@code byteCount} if they are fewer. A second call extends the same memory. A write to
   * them survives a kill at once. Blocks.
   *
   * @throws IOException if there is no such memory
   */
  ByteBuffer mapBytes(long diskId, int byteCount) throws IOException;

  /** Returns false if something has removed the mapped bytes from the next process's reach. */
  default boolean isRetained() {
    return true;
  }
}
