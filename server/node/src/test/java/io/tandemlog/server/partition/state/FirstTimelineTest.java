package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.messages.ResumePosition;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FirstTimelineTest {
  @Test
  void claimOfTheFirstTimelineMatchesNoTimelineAfterARecovery() {
    Random random = new Random(1);
    ResumePosition claim = new ResumePosition(RecoveryNumbers.getHistoryId(0, (byte) 0, 0), 0, 3);
    for (int round = 0; round < 2000; round++) {
      Timelines recovered = Timelines.FIRST.createSuccessor(1, 1, 10, 100, random);
      Timelines rebooted = recovered.createSuccessor(2, 1, 20, 200, random);

      for (byte streamEpoch = 0; streamEpoch < 2; streamEpoch++) {
        assertThat(claim.matchesHistory(1, streamEpoch, recovered.id())).isFalse();
        assertThat(claim.matchesHistory(1, streamEpoch, rebooted.id())).isFalse();
      }
    }
  }

  @Test
  void claimOfTheFirstTimelineMatchesNoAncestorAfterARecovery() {
    Random random = new Random(1);
    ResumePosition claim = new ResumePosition(RecoveryNumbers.getHistoryId(0, (byte) 0, 0), 0, 3);
    for (int round = 0; round < 4000; round++) {
      Timelines restored = Timelines.FIRST.createSuccessor(1, 0, 10, 100, random);
      Timelines recovered = restored.createSuccessor(2, 1 + round % 16, 20, 200, random);
      for (byte streamEpoch = 0; streamEpoch < 3; streamEpoch++) {
        assertThat(recovered.findAncestor(claim, streamEpoch)).isNull();
      }
    }
  }
}
