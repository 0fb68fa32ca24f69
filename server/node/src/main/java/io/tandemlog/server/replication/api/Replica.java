package io.tandemlog.server.replication.api;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.PartitionSplit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group's member on this node, as its {@link StateMachine} sees it.
 *
 * <p>An entry has two sections. Its operations stay in memory until they are applied. Its payload
 * is only in the shared log, where the state machine addresses it by position.
 */
public interface Replica {
  int getGroupId();

  long getTerm();

  long getAppliedIndex();

  /** See {@link io.tandemlog.raft.Configuration#getUnprovenTerm}. */
  long getUnprovenTerm();

  /**
   * Returns whether this is a voter that has no proof or leader, and has not voted since it was
   * opened.
   */
  boolean isAwaitingUnprovenElection();

  /**
   * Logs age marks until this leadership ends: one every {@code intervalNanos} in which the result
   * of {@code timestampSource} has risen, and fewer otherwise.
   *
   * @param timestampSource returns a timestamp at or below which, by the applied entries, every
   *     record and idempotency key is complete and no other can appear
   */
  void startAgeMarks(long intervalNanos, LongSupplier timestampSource);

  /**
   * Returns the highest timestamp that the age marks prove to be at least {@code minAgeMicros} old,
   * or 0 if there is none. Whatever has a timestamp at or below it may expire.
   */
  long getExpiredTimestamp(long minAgeMicros);

  /**
   * Appends one entry, a copy of the readable bytes of both buffers, and starts to replicate it.
   * Returns false if this is not an active leader, or if the log's buffer or the window of
   * uncommitted entries is full or leadership is being transferred; {@link
   * StateMachine#onProposeReady} or {@link StateMachine#onLeaderStop} then follows. An accepted
   * entry is applied here unless {@code onLeaderStop} comes first. Never applies before it returns.
   * A {@code payload} that is not empty ends the leadership if the disk reserve is low.
   */
  boolean propose(ByteBuf operations, ByteBuf payload);

  /**
   * Runs {@code callback} once a majority has confirmed this leadership after the call, and every
   * entry that was committed before the call is applied. It is dropped if leadership ends first.
   * Calls share confirmation rounds.
   */
  void confirmLeadership(Runnable callback);

  /**
   * Proposes the entry that seals the group, which {@code encoder} creates. If it returns true,
   * this replica no longer is an active leader. Neither is any later leader whose log has that
   * entry.
   */
  boolean proposeSplit(PartitionSplit split, Function<SplitPoint, ByteBuf> encoder);

  /**
   * Reports that the state machine has applied that entry, or has loaded a state that includes it.
   */
  void onSplitApplied(SplitPoint point);

  /** Ends this leadership. */
  void resign();

  /**
   * Resumes after {@link StateMachine#apply} or {@link StateMachine#tryStartServing} returned
   * false.
   */
  void resumeApply();

  /** Requests a checkpoint of this group soon, because its state machine holds too much memory. */
  void requestCheckpoint();

  /**
   * Keeps the records that any later view of the store refers to, while the disk has room for them,
   * until the result is run once.
   */
  Runnable pinStoredRecords();

  /** Returns the node ids of the group's other voters. */
  int[] getPeerVoters();

  /**
   * If damage blocks this replica's snapshots, asks {@code nodeId} for the entry that holds the
   * given range of the local log. That node may need the snapshot before it can apply the entry.
   * {@code consumer} gets the unverified bytes of the range, or no call if they are unavailable.
   */
  void fetchPayload(int nodeId, long position, int length, Consumer<ByteBuf> consumer);

  /** See {@link io.tandemlog.server.kernel.ClusterView#findWriteRefusal}. */
  @Nullable String findWriteRefusal(long tokenVersion);
}
