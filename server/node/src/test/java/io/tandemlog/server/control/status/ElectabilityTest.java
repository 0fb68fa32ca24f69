package io.tandemlog.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.replication.api.RebuildState;
import it.unimi.dsi.fastutil.ints.IntList;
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

  @Test
  void twoEmptyVotersOfFourPreventAnElection() {
    Configuration configuration = Configuration.ofVoters(1, 2, 3, 4);
    ReplicaReport intact =
        createReport(configuration, createVoter(LAST_ENTRY, LAST_ENTRY, false, PROOF_FLOOR));
    ReplicaReport empty =
        createReport(
            Configuration.EMPTY, createVoter(EntryId.NONE, EntryId.NONE, false, EntryId.NONE));

    assertThat(Electability.canElectLeader(Map.of(1, intact, 2, intact, 3, empty, 4, empty)))
        .isFalse();
    assertThat(Electability.canElectLeader(Map.of(1, intact, 2, intact, 3, intact, 4, empty)))
        .isTrue();
  }

  @Test
  void lostEntriesPreventAnElectionOnlyBesideAVoterWithoutProof() {
    ReplicaReport intact = createReport(LAST_ENTRY, PROOF_FLOOR);
    ReplicaReport rebooted = createReport(LAST_ENTRY, EntryId.NONE);
    ReplicaReport damaged =
        createReport(
            Configuration.EMPTY, createVoter(EntryId.NONE, new EntryId(3, 90), true, EntryId.NONE));

    assertThat(Electability.findNodesLackingEntries(Map.of(1, intact, 2, rebooted, 3, damaged)))
        .containsExactly(3);
    assertThat(Electability.findNodesLackingEntries(Map.of(1, intact, 2, intact, 3, damaged)))
        .isEmpty();
  }

  private static ReplicaReport createReport(EntryId lastKnownEntry, EntryId proof) {
    return createReport(CONFIGURATION, createVoter(LAST_ENTRY, lastKnownEntry, false, proof));
  }

  private static ReplicaReport createReport(Configuration configuration, VoterState voter) {
    return new ReplicaReport(
        0,
        false,
        false,
        true,
        false,
        RebuildState.NONE,
        EntryId.NONE,
        3,
        configuration,
        0,
        IntList.of(),
        0,
        0,
        voter,
        0,
        false);
  }

  private static VoterState createVoter(
      EntryId lastEntry, EntryId lastKnownEntry, boolean hasLostEntries, EntryId proof) {
    return new VoterState(
        lastEntry, lastKnownEntry, hasLostEntries, proof, EntryLoss.NONE, 3, List.of());
  }
}
