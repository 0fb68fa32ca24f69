package io.tandemlog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.bench.load.RunClock;
import java.net.InetAddress;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class ClockSyncTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;

  @Test
  void combinesTheFastestRequestAndTheFastestReply() {
    // The remote clock is 1000 ahead. The delays are 2 and 50, then 70 and 4.
    OffsetBounds bounds = OffsetBounds.UNKNOWN.addSample(0, 1002, 52).addSample(100, 1170, 174);
    assertThat(bounds).isEqualTo(new OffsetBounds(996, 1002));
    assertThat(bounds.clampOffset(1000)).isEqualTo(1000);
    assertThat(bounds.clampOffset(900)).isEqualTo(996);
    assertThat(bounds.getMaxErrorNanos(bounds.getMidpointNanos())).isEqualTo(3);
  }

  @Test
  void narrowsTheBoundsOverUdp() throws SocketException {
    RunClock clock = new RunClock();
    clock.setStartNanos(System.nanoTime());
    try (ClockSync server = new ClockSync(2, new RunClock());
        ClockSync client = new ClockSync(2, clock)) {
      client.startClient(
          server.startServer(InetAddress.getLoopbackAddress()),
          new OffsetBounds(-HOUR_NANOS, 9 * HOUR_NANOS));
      assertThat(client.getErrorMillis()).isPositive().isLessThan(600_000);
      assertThat(clock.getSeconds()).isBetween(0.0, 600.0);
    }
  }
}
