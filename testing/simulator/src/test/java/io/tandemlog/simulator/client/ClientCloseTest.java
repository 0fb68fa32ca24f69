package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Transmissions are written "data:sequence<previous". */
class ClientCloseTest extends ScriptedClientFixture {
  private final TandemClient client = connect(createBuilder());
  private final Transaction transaction = createAppend("s", "a").build();

  @Test
  void commitsGoOnThroughAReconnectButNewCallsFail() {
    var result = client.commit(transaction);
    client.close();
    assertThat(awaitError(client.commit(createAppend("s", "b").build())).getCode())
        .isEqualTo(ErrorCode.CLIENT_CLOSED);
    assertThat(awaitError(client.commit(transaction)).getCode()).isEqualTo(ErrorCode.CLIENT_CLOSED);
    expectCommits("a:1<0");
    cluster.getGateway().close();
    expectCommits("a:1<0").getFirst().answerCommitted(3);

    assertThat(await(result).getOffset(0)).isEqualTo(3);
    runUntilQuiet();
    assertThat(cluster.gateways).isEmpty();
    assertThat(cluster.finishedReports).containsExactly(new long[] {2});
  }

  @Test
  void clientThatHasStoppedReadingReadsItsLastResults() {
    client.setReading(false);
    var result = client.commit(transaction);
    var stat = client.stat("s");
    expectCommits("a:1<0").getFirst().answerCommitted(3);
    client.close();
    runUntilQuiet();

    assertThat(result).isCompletedWithValueMatching(commit -> commit.getOffset(0) == 3);
    assertThat(stat).isDone();
    assertThat(cluster.gateways).isEmpty();
  }

  @Test
  void disconnectsAtTheLastTimeout() {
    var result = client.commit(transaction, Duration.ofSeconds(3));
    client.close();
    scheduler.runFor(2 * SECOND);
    assertThat(cluster.gateways).hasSize(1);

    assertThat(awaitError(result).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    runUntilQuiet();
    assertThat(cluster.gateways).isEmpty();
    assertThat(transaction.isPending()).isFalse();
  }

  @Test
  void abortEndsTheWait() {
    var result = client.commit(transaction);
    client.close();
    expectCommits("a:1<0");
    client.abort();
    assertThat(awaitError(result).getCode()).isEqualTo(ErrorCode.CLIENT_CLOSED);
  }
}
