package io.tandemlog.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tandemlog.raft.EntryLoss;
import io.tandemlog.server.replication.ReplicaIntegrity.State;
import io.tandemlog.server.replication.ReplicaIntegrity.Transition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaIntegrityTest {
  @ParameterizedTest
  @CsvSource({
    "FAIL,                                REWIND_DUE,        true,  RELOAD HALT",
    "FAIL RELOAD,                         CONSISTENT,        true,  FAIL",
    "FAIL HALT,                           HALTED,            false, SAVE_ENTRIES TRUNCATE_LOG",
    "FAIL HALT TRUNCATE_LOG,              CONSISTENT,        true,  FAIL",
    "FAIL HALT SAVE_ENTRIES,              AWAITING_SNAPSHOT, false, TRUNCATE_LOG",
    "FAIL HALT SAVE_ENTRIES TRUNCATE_LOG, CONSISTENT,        true,  FAIL"
  })
  void eachStateRefusesAllOtherTransitions(
      String path, State expectedState, boolean canLead, String allowedTransitions) {
    ReplicaIntegrity integrity = new ReplicaIntegrity();
    parseTransitions(path).forEach(integrity::applyTransition);

    assertThat(integrity.getState()).isEqualTo(expectedState);
    assertThat(integrity.canLead()).isEqualTo(canLead);
    for (Transition transition : Transition.values()) {
      if (!parseTransitions(allowedTransitions).contains(transition)) {
        assertThatIllegalStateException().isThrownBy(() -> integrity.applyTransition(transition));
      }
    }
  }

  /** The results are for: neither, hidden entries, an only voter beside peers, and both. */
  @ParameterizedTest
  @CsvSource({
    "NONE,        NONE SKIPPED_DAMAGE NONE SKIPPED_DAMAGE",
    "OLD_DISK,    OLD_DISK OLD_DISK OLD_CONFIGURATION OLD_CONFIGURATION",
    "LOST_WRITES, LOST_WRITES LOST_WRITES OLD_CONFIGURATION OLD_CONFIGURATION"
  })
  void lossFollowsFromTheDiskAndTheLog(EntryLoss diskLoss, String expectedLosses) {
    assertThat(
            Stream.of(0, 1, 2, 3)
                .map(i -> ReplicaIntegrity.classifyLoss(diskLoss, i % 2 == 1, i >= 2).name()))
        .containsExactly(expectedLosses.split(" ", -1));
  }

  private static List<Transition> parseTransitions(String names) {
    return Stream.of(names.split(" ", -1)).map(Transition::valueOf).toList();
  }
}
