package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatOverloadTest {
  @Test
  void oldestStatsFinishWhileTheirSumExceedsTheHardLimit() {
    Scenario scenario = Scenario.startUnreplicated(3, 3, 32 << 20);
    SimulatedNode gateway = scenario.cluster.getNode(0);
    List<String> streams = IntStream.range(0, 100).mapToObj(index -> "s" + index).toList();
    Transaction.Builder transaction = Transaction.builder();
    streams.forEach(stream -> transaction.setMetadata(stream, Map.of("a", "v".repeat(3000))));
    scenario.commit(scenario.connectClient(), transaction);
    List<TandemClient> clients =
        IntStream.range(0, 150).mapToObj(_ -> scenario.connectClient(gateway)).toList();

    int[] answerCount = {0};
    clients.forEach(client -> repeatStat(client, streams, answerCount));
    scenario.runFor(SECOND / 2);

    assertThat(answerCount[0]).isGreaterThan(20);
  }

  private static void repeatStat(TandemClient client, List<String> streams, int[] answerCount) {
    var _ =
        client
            .stat(streams)
            .thenRun(
                () -> {
                  answerCount[0]++;
                  repeatStat(client, streams, answerCount);
                });
  }
}
