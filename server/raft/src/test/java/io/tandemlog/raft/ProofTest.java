package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each row has the voter count, a {@link ProofScript}, the members that are up afterwards, and
 * whether they serve.
 */
class ProofTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      value = {
        "old disk | 3 | save A; write AB; restore A; elect CA | ABCD | true",
        "damaged last batch | 3 | write AB; damage A; elect CA | ABCD | true",
        "surviving leader | 3 | save B; elect CB; restore B; send AB; read AB; write AB | ABCD | true",
        "forgotten vote | 5 | save B; hold vote ED; elect EBD; restore B; send ABCD; send ABCD; release ED; write ABC; write EDB | ABCDEF | true",
        "old configuration | 3 | save A; join D ABCD; join D ABCD; leave C ABD; leave C ABD; write AD; restore A; elect BA | ABCD | true",
        "uncommitted promotion | 3 | join D ABCD; save B; join D AD; elect CB; restore B; send AB; write ABD | ABCD | true",
        "proof before catch up | 3 | save B; join D ABD; join D ABD; leave C ABD; leave C ABD; restore B; stall B; send ABD; elect CB | ABCD | true",
        "two rollbacks | 5 | save AB; write ABC; restore A; restore B; elect DBE | ABCDEF | true",
        "sequential rollbacks | 3 | save ABC; write AB; restore B; send ABC; restore C; send ABC; restore A; elect CAB | ABCD | true",
        "unreachable floor | 3 | save A; write A; reboot BC; restore A | ABCD | true",
        "reused start count | 3 | save B; restart B; write ABC; restore B; send ABC; write AB; restore B; elect CB | ABCD | true",
        "uncommitted removal | 3 | save B; leave C A; elect CB; restore B; elect AB | ABCD | true",
        "forgotten promotion | 3 | leave C AB; leave C AB; join D ABD; save A; join D AD; write AD; restore A; elect BA | ABCD | true",
        "learner has latest log | 3 | join D ABCD; join D A; hold append BC; elect BCD; damage B; reboot ABCD | ABCD | true",
        "stale member and lost disk | 3 | save A; join D ABD; join D ABD; leave C ABD; leave C ABD; restore A; elect CA | ACD | false",
        "term led twice | 3 | save B; hold append BC; elect BC; restore B; transfer B ABC | ABCD | true",
        "a copy gets proof, then the original returns | 3 | swap A; elect BCA; write BA; swap A; elect CA; write CA | ABC | true",
        "a copy votes in a unanimous election | 3 | swap A; reboot B; hold append BC; elect BCA; write BA; swap A; elect CA; write CA | ABC | true"
      })
  void oldDiskLosesNoCommittedEntry(
      String name, int voterCount, String steps, String upNames, boolean isServed) {
    assertThat(new ProofScript(voterCount, steps).isServedBy(upNames)).as(name).isEqualTo(isServed);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      value = {
        "2 of 3 restart, the third is down | 3 | restart AB | AB | true",
        "1 of 3 reboots | 3 | reboot A | ABC | true",
        "2 of 3 reboot | 3 | reboot BC | ABC | true",
        "all reboot, one with an old configuration | 3 | save A; join D ABCD; join D ABCD; leave C ABD; leave C ABD; restore A; reboot BD | ABD | true",
        "1 of 3 reboots, the leader dies before it catches up | 3 | write AC; reboot B; stall B; send ABC | BC | false",
        "all 3 reboot, one stays down | 3 | reboot ABC | AB | false",
        "1 of 3 reboots, another is down | 3 | reboot B | AB | false",
        "the same after trust-disk | 3 | reboot B; trust B | AB | true",
        "the dead voter is removed, then one reboots | 3 | leave C AB; leave C AB; reboot B | AB | true",
        "the dead voter is removed, then both reboot | 3 | leave C AB; leave C AB; reboot AB | AB | true",
        "the removed voter returns, another is down | 3 | leave C AB; leave C AB | BC | false",
        "reboot during a rebuild, lost voter removed first | 3 | leave C AB; leave C AB; join D AB; reboot B | ABD | true",
        "reboot during a rebuild, lost voter not removed | 3 | join D ABD; reboot B | ABD | false",
        "all 3 reboot, a learner is down | 3 | join D ABCD; reboot ABC | ABC | true",
        "1 of 5 reboots, another is down | 5 | reboot A | ABCD | true",
        "2 of 5 reboot, another is down | 5 | reboot AB | ABCD | false",
        "trust-disk after the leader has raised the floor | 3 | reboot B; send AB; restart B; trust B | AB | true"
      })
  void groupWaitsOnlyWithoutProofAndWithAMemberAway(
      String name, int voterCount, String steps, String upNames, boolean isServed) {
    assertThat(new ProofScript(voterCount, steps).isServedBy(upNames)).as(name).isEqualTo(isServed);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      value = {
        "one holder lost its log, the other was rolled back | 3 | save B; write AB; lose A; restore B | ABC | false",
        "the same with five voters | 5 | save BC; write ABC; lose A; restore BC | ABCDE | false",
        "the rolled back holder is a learner to the candidate | 2 | join C ABC; save C; join C AC; write AC; lose A; restore C | ABC | false",
        "the damaged holder is a learner to the candidate | 2 | join C ABC; save A; join C AC; write AC; lose C; restore A | ABC | false",
        "both holders know of their rollback | 3 | save AB; write AB; restore AB; report OLD_DISK AB | ABC | false",
        "both holders have lost writes, the third reboots | 3 | save AB; write AB; restore AB; report LOST_WRITES AB; reboot C | ABC | false",
        "one holder knows of its rollback | 3 | save A; write AB; restore A; report LOST_WRITES A; reboot B | ABC | true",
        "the other holder has skipped damage | 3 | save AB; write AB; restore AB; report OLD_DISK A; report SKIPPED_DAMAGE B | ABC | false",
        "skipped damage without an old disk | 3 | write ABC; reboot AB; report SKIPPED_DAMAGE AB | ABC | true",
        "skipped damage on a restored group | 3 | write ABC; reboot ABC; report OLD_DISK A; report SKIPPED_DAMAGE B | ABC | true",
        "all are restored in place | 3 | write ABC; reboot ABC; report LOST_WRITES ABC | ABC | true",
        "all are restored from different times | 3 | save AB; write ABC; restore AB; report OLD_DISK AB; reboot C | ABC | true",
        "a majority has proof | 3 | write A; lose A | ABC | true",
        "the other of two voters has proof | 2 | write A; lose A | AB | true",
        "a rebooted voter has every lost entry | 3 | write AB; lose A; reboot BC | ABC | true",
        "a reboot looks like a rollback | 3 | write A; lose A; reboot B | ABC | false",
        "the same after the loss is accepted | 3 | write A; lose A; reboot B; accept A | ABC | true"
      })
  void groupWaitsOnlyIfLostEntriesMayBeCommitted(
      String name, int voterCount, String steps, String upNames, boolean isServed) {
    assertThat(new ProofScript(voterCount, steps).isServedBy(upNames)).as(name).isEqualTo(isServed);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      value = {
        "all restart | restart ABC | ABC | false",
        "one reboots | reboot A; elect BCA | ABC | false",
        "all reboot | reboot ABC | ABC | true",
        "two disks are trusted | reboot ABC; trust A; trust B | AB | true"
      })
  void configurationRecordsAnElectionWithoutGrantedProof(
      String name, String steps, String upNames, boolean isUnproven) {
    ProofScript script = new ProofScript(3, steps);
    assertThat(script.isServedBy(upNames)).isTrue();

    long term = script.group.findLeader().log.getConfiguration().getUnprovenTerm();

    assertThat(term > 0).as(name).isEqualTo(isUnproven);
  }

  /** C lacks the entry that has voided the proof of the original A, so two pairs commit. */
  @Test
  void trustDiskBesideTwoRunningCopiesStartsANewHistoryThatReplacesTheOther() {
    ProofScript script =
        new ProofScript(
            3,
            "swap A; reboot BC; hold append BC; elect BCA; write BA; swap A; allow-loss C; trust C; elect CA; write CA");
    assertThat(script.group.getMember(2).getCommittedValues()).containsExactly(1);

    assertThat(script.isServedBy("ABC")).isTrue();
    assertThat(script.group.findLeader().raft.getTerm()).isGreaterThan(TestGroup.NEW_HISTORY_TERM);
    assertThat(script.group.getMember(2).getCommittedValues()).containsExactly(2, 3);
  }

  @Test
  void leaderThatCannotSupplyAFollowerHandsOverToAVoterWithoutProof() {
    TestGroup group = new ProofScript(3, "write AB; stall C; reboot B; send ABC").group;
    group.dropFilter =
        packet -> packet.sourceId() == 1 && packet.destinationId() == 3 && packet.entry() != null;
    group.runMillis(1000); // Member 3 counts as caught up for CAUGHT_UP_LAG_NANOS.
    assertThat(group.getMember(2).raft.hasProof()).isFalse();

    assertThat(group.getMember(1).raft.transferLeadership(Raft.NO_MEMBER))
        .isEqualTo(ChangeResult.STARTED);
    group.runMillis(1000);

    assertThat(group.findLeader().id).isEqualTo(2);
    assertThat(group.getMember(2).raft.hasProof()).isTrue();
    assertThat(group.getMember(3).getCommittedValues()).containsExactly(1);
  }
}
