package io.tandemlog.server.replication;

import io.tandemlog.raft.EntryLoss;
import io.tandemlog.server.replication.api.RebuildState;
import java.util.List;

/**
 * Whether one generation of a replica can be trusted with applying, storing and leading, and what
 * it reports of its losses. {@link MachineFailureHandler} drives the transitions of {@link State}.
 */
final class ReplicaIntegrity {
  enum State {
    /** The state machine runs, or is loading. */
    CONSISTENT,
    /** The state machine has failed, and the next checkpoint rewinds the applied index. */
    REWIND_DUE,
    /** It has failed twice after one checkpoint. The replica only votes. */
    HALTED,
    /** It has halted and saved its entries, so that a snapshot may replace it. */
    AWAITING_SNAPSHOT
  }

  enum Transition {
    FAIL(State.REWIND_DUE, State.CONSISTENT),
    RELOAD(State.CONSISTENT, State.REWIND_DUE),
    HALT(State.HALTED, State.REWIND_DUE),
    SAVE_ENTRIES(State.AWAITING_SNAPSHOT, State.HALTED),
    TRUNCATE_LOG(State.CONSISTENT, State.HALTED, State.AWAITING_SNAPSHOT);

    private final State target;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<State> sources;

    Transition(State target, State... sources) {
      this.target = target;
      this.sources = List.of(sources);
    }
  }

  private State state = State.CONSISTENT;

  /** Whether a later history has given up its entries, so that an empty replica will replace it. */
  private boolean isResetDue;

  /** Whether a {@link BackgroundReplay} may still add entries. */
  private boolean isReplayingLog;

  /**
   * Returns what a replica knows of its lost entries.
   *
   * @param diskLoss what the node knows of its whole disk
   * @param mayHaveHiddenEntries whether the replay has skipped damage after the last known entry
   * @param isOnlyVoterBesidePeers whether its log makes it the only voter, although the group has
   *     other replicas and no operator has restarted it. No election would then compare logs.
   */
  static EntryLoss classifyLoss(
      EntryLoss diskLoss, boolean mayHaveHiddenEntries, boolean isOnlyVoterBesidePeers) {
    if (diskLoss == EntryLoss.NONE) {
      return mayHaveHiddenEntries ? EntryLoss.SKIPPED_DAMAGE : EntryLoss.NONE;
    }
    return isOnlyVoterBesidePeers ? EntryLoss.OLD_CONFIGURATION : diskLoss;
  }

  State getState() {
    return state;
  }

  void applyTransition(Transition transition) {
    if (!transition.sources.contains(state)) {
      throw new IllegalStateException(
          "the transition %s needs a state of %s, but the state is %s"
              .formatted(transition, transition.sources, state));
    }
    state = transition.target;
  }

  boolean isHalted() {
    return state == State.HALTED || isAwaitingSnapshot();
  }

  boolean isAwaitingSnapshot() {
    return state == State.AWAITING_SNAPSHOT;
  }

  void markResetDue() {
    isResetDue = true;
  }

  boolean canLead() {
    return !isHalted() && !isResetDue;
  }

  boolean isReplayingLog() {
    return isReplayingLog;
  }

  void setReplayingLog(boolean isReplayingLog) {
    this.isReplayingLog = isReplayingLog;
  }

  RebuildState getRebuildState(boolean isLogComplete, boolean isExportBlocked) {
    if (isHalted()) {
      return RebuildState.HALTED;
    } else if (isReplayingLog && !isLogComplete) {
      return RebuildState.REPLAYING_LOG;
    }
    return isExportBlocked ? RebuildState.EXPORT_BLOCKED : RebuildState.NONE;
  }
}
