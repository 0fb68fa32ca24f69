package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A follow as a blocking iterator, for one thread at a time. It ends when it is closed, or after
 * the last record of a closed or deleted stream. Any other end of the follow is thrown as a {@link
 * TandemException}.
 */
public interface RecordIterator extends Iterator<StreamRecord>, AutoCloseable {
  /**
   * Returns the next record, or null if none arrives within {@code timeout} or the follow ended.
   */
  @Nullable StreamRecord poll(Duration timeout) throws InterruptedException;

  /** Returns {@code STREAM_CLOSED} or {@code STREAM_DELETED} if that has ended it, or else null. */
  @Nullable ErrorCode getEndReason();

  /** Ends the follow. Any thread may call this, and a blocked {@link #hasNext} returns false. */
  @Override
  void close();
}
