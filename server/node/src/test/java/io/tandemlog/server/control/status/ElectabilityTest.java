package io.tandemlog.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.VoterState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ElectabilityTest {
  private static final EntryId OLD_PROOF = new EntryId(2, 10);
  private static final EntryId PROOF_FLOOR = new EntryId(3, 70);
  private static final EntryId LAST_ENTRY = new EntryId(3, 80);
  private static final Configuration CONFIGURATION =
      new Configuration(List.of(1, 2, 3), List.of(), Map.of(2, PROOF_FLOOR));

  @Test
  void majorityWithProofElectsALeader() {
    ReplicaReport replica = createReport(LAST_ENTRY, PROOF_FLOOR);
    Map<Integer, ReplicaReport> replicas = Map.of(1, replica, 2, replica);

    assertThat(Electability.canElectLeader(replicas)).isTrue();
    assertThat(Electability.findAwaitedNodes(replicas)).isEmpty();
  }

  @Test
  void proofBelowItsFloorRequiresAllVoters() {
    ReplicaReport replica = createReport(LAST_ENTRY, OLD_PROOF);
    Map<Integer, ReplicaReport> replicas = Map.of(1, replica, 2, replica);

    assertThat(Electability.canElectLeader(replicas)).isFalse();
    assertThat(Electability.findAwaitedNodes(replicas)).containsExactly(3);
    assertThat(Electability.canElectLeader(Map.of(1, replica, 2, replica, 3, replica))).isTrue();
  }

  @Test
  void discardedLongerLogPreventsAnElectionWithoutAWaitForProof() {
    Map<Integer, ReplicaReport> replicas =
        Map.of(
            1,
            createReport(LAST_ENTRY, PROOF_FLOOR),
            2,
            createReport(new EntryId(3, 90), PROOF_FLOOR));

    assertThat(Electability.canElectLeader(replicas)).isFalse();
    assertThat(Electability.findAwaitedNodes(replicas)).isEmpty();
  }

  private static ReplicaReport createReport(EntryId minCandidateEntry, EntryId proof) {
    VoterState voter = new VoterState(minCandidateEntry, proof);
    return new ReplicaReport(
        0, false, false, true, false, 3, CONFIGURATION, 0, 0, 0, LAST_ENTRY, voter, 0);
  }
}
