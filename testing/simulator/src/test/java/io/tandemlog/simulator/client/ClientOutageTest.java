package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientOutageTest extends ScriptedClientFixture {
  /** The client probes at least every 32 ms, so a distant gateway's refusal takes several ticks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 100})
  void singleSenderLeavesHalfOfTheBufferAtAnyRoundTripTime(long roundTripMillis) {
    TandemClient client = connect(createBuilder().submissionBufferBytes(8 << 10));
    cluster.commitHandler =
        commit -> scheduler.schedule(roundTripMillis * MILLISECOND, () -> commit.answerRefused(3));
    while (client.isWritable()) {
      var _ = client.commit(createAppend("blocked", "a").build());
    }
    assertThat(awaitError(client.commit(createAppend("healthy", "b").build())).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);

    scheduler.runFor(4 * SECOND);
    assertThat(client.isWritable()).isFalse();
    scheduler.runFor(2 * SECOND);
    assertThat(client.isWritable()).isTrue();
  }
}
