package io.tandemlog.server.partition.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.messages.operation.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentAttemptsTest {
  /** A bucket has only the lower 32 bits of an ordinal, so two cases cross their overflows. */
  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 31) - 1000, (1L << 32) - 1000})
  void findsExactlyTheAttemptsFromTheMarkOnWhileTheRingGrowsAndShrinks(long firstOrdinal) {
    Random random = new Random(firstOrdinal);
    RecentAttempts recent = new RecentAttempts(firstOrdinal, random.nextLong());
    List<Attempt> attempts = new ArrayList<>();

    for (int round = 0; round < 100; round++) {
      for (int remaining = random.nextInt(1 << random.nextInt(10)); remaining > 0; remaining--) {
        Attempt attempt =
            new Attempt(new TransactionId(attempts.size() % 5, attempts.size() / 5), 0);
        attempt.ordinal = recent.getNextOrdinal();
        recent.addAttempt(attempt);
        attempts.add(attempt);
      }
      long mark = random.nextLong(recent.getMark(), recent.getNextOrdinal() + 1);
      for (long ordinal = recent.getMark(); ordinal < mark; ordinal++) {
        recent.removeAttempt(ordinal);
      }
      recent.raiseMark(mark);

      for (Attempt attempt : attempts) {
        assertThat(recent.findAttempt(attempt.getClientId(), attempt.getSequence()))
            .isSameAs(attempt.ordinal < mark ? null : attempt);
      }
    }
    assertThat(attempts).hasSizeGreaterThan(2000);
  }
}
