package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.ClusterSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expiry of idle streams beside a transaction in doubt. */
class InDoubtExpiryTest extends TwoPartitionFixture {
  @Override
  ClusterSettings createSettings() {
    return Scenario.shortenCheckpointInterval(super.createSettings());
  }

  @Test
  void streamDoesNotExpireUnderATransactionInDoubt() {
    String idle = scenario.findStream(participant, "receiver-idle");
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"receiver\",\"max_idle_s\":5}"));
    scenario.commit(client, appendToAll("first", receiver, idle).setCursor(receiver, "c", 1));
    scenario.runFor(4 * SECOND);
    scenario.holdMessages(thirdLeader, participant);
    var commit =
        startCommit(
            client, appendToAll("second", receiver, thirdStream).expectCursor(receiver, "c", 1));
    scenario.runFor(4 * SECOND);
    assertThat(getState(idle).isUnused()).isTrue();
    scenario.network.heal();

    cluster.waitFor(commit);
    assertThat(scenario.readTexts(receiver)).containsExactly("first", "second");
  }

  /** The late transaction has a timestamp that has long expired, and needs its full limit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionInDoubtDelaysOnlyTheExpiryOfItsOwnStreams(boolean appendsRecord) {
    String idle = scenario.findStream(participant, "receiver-idle");
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"receiver\",\"max_idle_s\":15}"));
    scenario.holdMessages(thirdLeader, participant);
    Transaction.Builder builder = appendToAll("late", thirdStream).sender(receiver);
    var commit =
        startCommit(
            client,
            appendsRecord ? builder.append(receiver, "late") : builder.setCursor(receiver, "c", 1));
    scenario.commit(otherClient, appendToAll("first", idle));
    scenario.checkpointNodes();

    scenario.runFor(14 * SECOND);
    assertThat(getState(idle).isUnused()).isFalse();
    scenario.runFor(10 * SECOND);
    assertThat(getState(idle).isUnused()).isTrue();

    assertThat(commit).isNotDone();
    scenario.network.heal();
    cluster.waitFor(commit);
    scenario.runFor(Scenario.STEP_NANOS);
    scenario.checkpointNodes();
    scenario.runFor(14 * SECOND);
    assertThat(getState(receiver).isUnused()).isFalse();
    scenario.runFor(10 * SECOND);
    assertThat(getState(receiver).isUnused()).isTrue();
  }
}
