package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A record whose transfer takes 10 s, longer than any silence timeout of the client. */
class SlowClientLinkTest {
  private static final String TEXT = "x".repeat(200_000);
  private static final NetworkSettings NETWORK =
      new NetworkSettings(MILLISECOND, 20_000, 1024, 128 << 10, 0);

  private final Scenario scenario =
      new Scenario(1, ClusterSettings.createDefault(1, 1).withNetwork(NETWORK));

  @Test
  void largeRecordIsCommittedAndReadOnOneConnection() {
    TandemClient client =
        scenario
            .cluster
            .addClient(builder -> builder.requestTimeout(Duration.ofSeconds(2)))
            .client();

    scenario.commit(client, appendToAll(TEXT, "large"));
    assertThat(client.getStatistics().getCount(Counter.RECONNECTS)).isZero();
    var records = scenario.cluster.waitFor(client.readAll(List.of("large"), Position.earliest()));

    assertThat(Scenario.getTexts(records)).containsExactly(TEXT);
    assertThat(client.getStatistics().getCount(Counter.RECONNECTS)).isZero();
  }
}
