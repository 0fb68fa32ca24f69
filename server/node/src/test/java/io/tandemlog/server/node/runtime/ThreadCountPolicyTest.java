package io.tandemlog.server.node.runtime;

import static io.tandemlog.server.node.runtime.ThreadCountPolicy.MAX_MERGE_DELAY_NANOS;
import static io.tandemlog.server.node.runtime.ThreadCountPolicy.MIN_MERGE_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadCountPolicyTest {

  private final ThreadCountPolicy policy = new ThreadCountPolicy(6, 0);

  @Test
  void usesTheFewestThreadsThatCarryTheLoad() {
    assertThat(policy.selectThreadCount(MIN_MERGE_DELAY_NANOS, true, 0.9, 5)).isEqualTo(6);
    assertThat(policy.selectThreadCount(2 * MIN_MERGE_DELAY_NANOS, true, 0.5, 2.5)).isEqualTo(3);
    assertThat(policy.selectThreadCount(3 * MIN_MERGE_DELAY_NANOS, true, 0.3, 0.7)).isEqualTo(1);
  }

  @Test
  void separatesAtOnceWhenFullOrIdle() {
    assertThat(policy.selectThreadCount(MIN_MERGE_DELAY_NANOS, true, 0.2, 0.5)).isEqualTo(1);
    assertThat(policy.selectThreadCount(MIN_MERGE_DELAY_NANOS + 1, false, 0, 0)).isEqualTo(6);
    assertThat(policy.selectThreadCount(3 * MIN_MERGE_DELAY_NANOS, true, 0.2, 0.5)).isEqualTo(1);
    assertThat(policy.selectThreadCount(3 * MIN_MERGE_DELAY_NANOS + 1, true, 0.95, 1)).isEqualTo(6);
  }

  @Test
  void busyLoopsStaySeparateWhileAnotherNodeStalls() {
    for (long millis = 0; millis < 20_000; millis += 20) {
      boolean isStalled = millis % 3100 > 2500;
      int threadCount =
          policy.selectThreadCount(
              millis * 1_000_000, true, isStalled ? 0.1 : 0.8, isStalled ? 0.5 : 4.8);
      assertThat(threadCount).as("at %d ms", millis).isEqualTo(6);
    }
  }

  @Test
  void mergesRarelyIfEachMergeOverloadsTheThread() {
    int threadCount = 6;
    int mergeCount = 0;
    for (long nanos = 0; nanos < 20 * MAX_MERGE_DELAY_NANOS; nanos += 20_000_000) {
      threadCount = policy.selectThreadCount(nanos, true, threadCount == 1 ? 1 : 0.2, 0.9);
      mergeCount += threadCount == 1 ? 1 : 0;
    }
    assertThat(mergeCount).isBetween(19, 25);
  }
}
