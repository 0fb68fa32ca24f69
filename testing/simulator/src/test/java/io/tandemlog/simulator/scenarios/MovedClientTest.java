package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import org.junit.jupiter.api.Test;

/** A client leaves a slow gateway, whose PREPAREs arrive after those of the next gateway. */
class MovedClientTest extends TwoPartitionFixture {
  @Test
  void latePrepareFromTheFormerGatewayCausesNoTimeout() {
    RawClient movedClient = new RawClient(scenario, gateway);
    Commit commit = Commit.of(1, "text", sender, receiver);
    scenario.network.setExtraDelay(participant.getHost(), 40 * MILLISECOND);
    scenario.holdMessages(gateway, coordinator);
    movedClient.sendCommit(commit);
    scenario.runFor(5 * MILLISECOND);
    movedClient.connectTo(thirdLeader);
    movedClient.sendCommit(commit);
    scenario.runFor(10 * MILLISECOND);
    scenario.network.heal();

    assertThat(movedClient.awaitOutcome(commit).status()).isEqualTo(CommitStatus.COMMITTED);
    assertThat(scenario.getCount("commit.resend_after_timeout")).isZero();
  }
}
