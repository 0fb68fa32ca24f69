package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests every input of the loss table, and every election among up to four members. */
class ElectionRuleTest {
  private static final EntryLoss[] LOSSES = EntryLoss.values();

  /** A member is silent, votes with proof, or votes without proof and reports one of the losses. */
  private static final int ANSWER_COUNT = 2 + LOSSES.length;

  /** Each mark is for one case: no old disk, an old disk, and each of these in a restored group. */
  @ParameterizedTest
  @CsvSource({
    "NONE,              ----, ----",
    "EMPTY_LOG,         xxxx, ----",
    "OLD_DISK,          xx--, xx--",
    "LOST_WRITES,       xx--, xx--",
    "OLD_CONFIGURATION, xxxx, xxxx",
    "SKIPPED_DAMAGE,    -x--, -x--",
    "DAMAGE,            xxxx, xxxx"
  })
  void lossCountsAsTheTableSays(EntryLoss loss, String voterMarks, String learnerMarks) {
    for (boolean isVoter : List.of(true, false)) {
      String expectedMarks = isVoter ? voterMarks : learnerMarks;
      assertThat(computeMarks(loss, isVoter, false, false)).isEqualTo(expectedMarks);
      assertThat(computeMarks(loss, isVoter, true, false)).isEqualTo(expectedMarks);
      assertThat(computeMarks(loss, isVoter, true, true)).isEqualTo(expectedMarks);
      assertThat(computeMarks(loss, isVoter, false, true)).isEqualTo("xxxx");
    }
  }

  /** The counts of wins are those of the rule before it became a table. */
  @ParameterizedTest
  @CsvSource({"1, 0, 5", "2, 0, 41", "2, 1, 229", "3, 0, 164", "3, 1, 1476", "4, 0, 597"})
  void everyWinHasProofOrAllVotesAndNoMajorityOfLosses(
      int voterCount, int learnerCount, int expectedWinCount) {
    int memberCount = voterCount + learnerCount;
    Configuration configuration =
        new Configuration(
            IntStream.rangeClosed(1, voterCount).boxed().toList(),
            IntStream.rangeClosed(voterCount + 1, memberCount).boxed().toList());
    int winCount = 0;
    for (int code = 0; code < Math.pow(ANSWER_COUNT, memberCount); code++) {
      Map<Integer, EntryId> proofs = new HashMap<>();
      Map<Integer, EntryLoss> losses = new HashMap<>();
      List<Integer> provenIds = new ArrayList<>();
      for (int id = 1, remainder = code; id <= memberCount; id++, remainder /= ANSWER_COUNT) {
        int answer = remainder % ANSWER_COUNT;
        if (answer == 1) {
          provenIds.add(id);
          proofs.put(id, ReplicaProof.INITIAL_PROOF);
          losses.put(id, EntryLoss.NONE);
        } else if (answer > 1) {
          proofs.put(id, EntryId.NONE);
          losses.put(id, LOSSES[answer - 2]);
        }
      }
      if (configuration.isElectedBy(proofs, losses, List.of())) {
        winCount++;
        assertThat(
                configuration.hasQuorum(provenIds::contains)
                    || proofs.keySet().containsAll(configuration.getElectorate()))
            .as("proofs %s", proofs)
            .isTrue();
        assertThat(configuration.canHaveCommitted(id -> losses.get(id) == EntryLoss.DAMAGE))
            .as("losses %s", losses)
            .isFalse();
      }
    }

    assertThat(winCount).isEqualTo(expectedWinCount);
  }

  private static String computeMarks(
      EntryLoss loss, boolean isVoter, boolean hasProof, boolean isDamageReported) {
    StringBuilder marks = new StringBuilder();
    for (int index = 0; index < 4; index++) {
      LossRule rule = new LossRule(isDamageReported, index >= 2, index % 2 == 1);
      marks.append(rule.mayHaveLostEntry(loss, isVoter, hasProof) ? 'x' : '-');
    }
    return marks.toString();
  }
}
