package io.tandemlog.comparison.roofline;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;

/** One node's log: the loops fill one buffer while a thread writes and syncs the other. */
final class GroupCommitLog {
  private static final int BUFFER_BYTES = 16 << 20;

  private ByteBuffer filling = SyncedFile.allocateBuffer(BUFFER_BYTES);

  /** Copies a record, and blocks while the buffer is full, so the disk limits the rate. */
  synchronized void appendRecord(ByteBuffer source, int start, int length) {
    while (filling.remaining() < length) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
    filling.put(filling.position(), source, start, length).position(filling.position() + length);
  }

  void runWriter(SyncedFile file, long intervalNanos) throws IOException {
    ByteBuffer writing = SyncedFile.allocateBuffer(BUFFER_BYTES);
    while (true) {
      long nextNanos = System.nanoTime() + intervalNanos;
      writing = swapBuffer(writing);
      if (writing.position() > 0) {
        file.writeAndSync(writing, writing.position());
      }
      LockSupport.parkNanos(nextNanos - System.nanoTime());
    }
  }

  private synchronized ByteBuffer swapBuffer(ByteBuffer empty) {
    ByteBuffer full = filling;
    filling = empty;
    notifyAll();
    return full;
  }
}
