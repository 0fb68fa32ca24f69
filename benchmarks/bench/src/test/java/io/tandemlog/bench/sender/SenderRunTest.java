package io.tandemlog.bench.sender;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SenderRunTest {
  @Test
  void measuresFromTheFirstSuccessAfterALongSetup() throws InterruptedException {
    SenderRun run = new SenderRun(List.of(), 1, Duration.ZERO, Duration.ofMillis(1));
    Thread.sleep(5);
    assertThat(run.isRunning()).isTrue();
    assertThat(run.countSuccess()).isTrue();

    Thread.sleep(5);
    assertThat(run.isRunning()).isFalse();
    assertThat(run.countSuccess()).isFalse();
    assertThat(run.getSuccessesPerSecond()).isEqualTo(1000);
  }
}
