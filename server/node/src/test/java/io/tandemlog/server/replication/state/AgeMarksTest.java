package io.tandemlog.server.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.replication.log.AgeMark;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AgeMarksTest {
  private static final long INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(2);
  private static final long FIRST_TIMESTAMP = 1_800_000_000_000_000L;

  @Test
  void markWithAnUnchangedTimestampKeepsTheEarlierAge() {
    AgeMarks marks =
        AgeMarks.EMPTY.withMark(new AgeMark(10, 500, 1)).withMark(new AgeMark(20, 500, 2));

    assertThat(marks.findTimestampAt(9)).isZero();
    assertThat(marks.findTimestampAt(10)).isEqualTo(500);
    assertThat(marks.getLatest().ageMicros()).isEqualTo(20);
  }

  @Test
  void thinnedMarksAreSmallNeverEarlyAndAtMostOnePercentLate() {
    long endAgeMicros = TimeUnit.DAYS.toMicros(2);
    AgeMarks marks = AgeMarks.EMPTY;
    for (long ageMicros = 0; ageMicros <= endAgeMicros; ageMicros += INTERVAL_MICROS) {
      marks = marks.withMark(new AgeMark(ageMicros, FIRST_TIMESTAMP + ageMicros, 1));
    }
    ByteBuf encoded = Unpooled.buffer();
    marks.write(encoded);
    assertThat(encoded.readableBytes()).isLessThan(12 << 10);

    AgeMarks decoded = AgeMarks.read(encoded);
    assertThat(decoded.getLatest()).isEqualTo(marks.getLatest());
    for (long limitMicros = 1000; limitMicros < endAgeMicros; limitMicros += limitMicros / 300) {
      long exactTimestamp = FIRST_TIMESTAMP + endAgeMicros - limitMicros;
      assertThat(decoded.findTimestampAt(endAgeMicros - limitMicros))
          .isBetween(exactTimestamp - Math.max(INTERVAL_MICROS, limitMicros / 100), exactTimestamp);
    }
  }
}
