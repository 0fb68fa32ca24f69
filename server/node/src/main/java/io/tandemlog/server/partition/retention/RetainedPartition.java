package io.tandemlog.server.partition.retention;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.LastExpiry.IdleState;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What retention needs from a partition's leader. Callbacks are dropped when leadership ends. */
public interface RetainedPartition {
  /** Returns the highest timestamp that is certainly {@code ageMicros} old, or 0. */
  long getExpiredTimestamp(long ageMicros);

  /** Returns a timestamp at or above that of every applied record. */
  long getClock();

  /**
   * Returns the lowest timestamp of the publications applied since the last call, or {@link
   * Long#MAX_VALUE}.
   */
  long pollLowestPublishedTimestamp();

  /** Returns whether a backup is being restored, whose rules are incomplete until its end. */
  boolean isRestoring();

  /** Returns the heap that a pass may use to sort expired streams. */
  long getBatchBudgetBytes();

  /** {@code stateBytes} is the size of the stream's stored state. */
  void appendTrim(StreamName name, long firstOffset, RecordStamp stamp, int stateBytes);

  /**
   * Logs the expiry of a stream, unless it has changed after {@code cutoff} or is changing.
   *
   * @param stored from the stream's stored value, or null at format level 1
   */
  boolean tryAppendExpiry(StreamName name, long cutoff, int stateBytes, @Nullable IdleState stored);

  /** Appends an entry, and runs {@code callback} once that and all before it are applied. */
  void whenApplied(Runnable callback);

  /** Runs {@code callback} once the state includes everything committed before this call. */
  void confirmLeadership(Runnable callback);

  /** Returns the rules that release 0.1.0 stored in this partition, in order of prefix. */
  List<RetentionRule> getLegacyRules();

  /** Returns a scan of the records that the store lacks, for as long as no checkpoint starts. */
  RecentRecords createRecentScan();

  /** Sums the untrimmed records since the last checkpoint, in steps. */
  interface RecentRecords {
    /**
     * Adds some records' lengths to {@code byteCounts}, at the index that {@code classifier}
     * returns for their stream's name unless that is negative. Returns whether any remain.
     */
    boolean addNextBytes(ToIntFunction<byte[]> classifier, long[] byteCounts);

    /** Returns false if a checkpoint has been running at any time since this scan was created. */
    boolean isValid();
  }

  /** Returns whether records or trims wait for a checkpoint. */
  boolean isCheckpointPending();
}
