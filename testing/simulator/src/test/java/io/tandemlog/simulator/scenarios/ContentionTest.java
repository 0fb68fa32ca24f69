package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that compete to compare and set one value share the wins. */
class ContentionTest extends TwoPartitionFixture {
  private static final int CLIENT_COUNT = 16;

  private final int[] winCounts = new int[CLIENT_COUNT];

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyClientGetsMostOfItsShare(boolean usesCursor) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      raiseValue(scenario.connectClient(), index, 0, usesCursor);
    }
    scenario.runFor(5 * SECOND);

    int totalCount = Arrays.stream(winCounts).sum();
    assertThat(totalCount).isGreaterThan(20 * CLIENT_COUNT);
    assertThat(Arrays.stream(winCounts))
        .allMatch(count -> count >= 0.8 * totalCount / CLIENT_COUNT);
  }

  @Test
  void competitorThatNeverCatchesUpDelaysTheWinnerOnce() {
    scenario.commit(client, createRaise(0, true));
    scenario.awaitError(otherClient.commit(createRaise(0, true).build()));
    scenario.commit(client, createRaise(1, true));

    var third = startCommit(client, createRaise(2, true));
    assertThat(third).isNotDone();
    scenario.runFor(200 * MILLISECOND);
    assertThat(third).isCompleted();

    scenario.awaitError(otherClient.commit(createRaise(0, true).build()));
    scenario.commit(client, createRaise(3, true));
    assertThat(startCommit(client, createRaise(4, true))).isCompleted();
  }

  private Transaction.Builder createRaise(long value, boolean usesCursor) {
    Transaction.Builder builder = appendToAll("", sender, receiver);
    return usesCursor
        ? builder.expectCursor(receiver, "count", value).setCursor(receiver, "count", value + 1)
        : builder.expectOffset(value);
  }

  private void raiseValue(TandemClient competitor, int index, long value, boolean usesCursor) {
    var _ =
        competitor
            .commit(createRaise(value, usesCursor).build())
            .whenComplete(
                (_, error) -> {
                  winCounts[index] += error == null ? 1 : 0;
                  long nextValue =
                      error == null ? value + 1 : TandemException.unwrap(error).getActualValue();
                  raiseValue(competitor, index, nextValue, usesCursor);
                });
  }
}
