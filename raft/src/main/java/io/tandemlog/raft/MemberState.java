package io.tandemlog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that a member's protocol components share. */
final class MemberState {
  final int id;
  final RaftEnvironment environment;
  final RaftLog log;
  HardState hardState;
  long commitIndex;

  /** Exists from the first message of the current term's leader to the end of the term. */
  @Nullable LogFollower logFollower;

  MemberState(
      int id, RaftEnvironment environment, RaftLog log, HardState hardState, long commitIndex) {
    this.id = id;
    this.environment = environment;
    this.log = log;
    this.hardState = hardState;
    this.commitIndex = commitIndex;
  }

  long getTerm() {
    return hardState.term();
  }

  void saveVote(long term, int votedFor) {
    if (term != getTerm()) {
      logFollower = null;
    }
    hardState = new HardState(term, votedFor, hardState.voteFloor());
    environment.saveHardState(hardState);
  }

  boolean isConfigurationCommitted() {
    return log.getConfigurationIndex() <= commitIndex;
  }

  /** Runs {@code task} once all writes so far are durable, unless the term has changed by then. */
  void runWhenDurableInTerm(Runnable task) {
    long term = getTerm();
    environment.runWhenDurable(
        () -> {
          if (term == getTerm()) {
            task.run();
          }
        });
  }

  void sendToOthers(List<Integer> memberIds, RaftMessage message) {
    for (int memberId : memberIds) {
      if (memberId != id) {
        environment.send(memberId, message);
      }
    }
  }
}
