package io.tandemlog.client;

import io.tandemlog.protocol.ErrorDetail;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a consumer group's host.
 *
 * @param maxAttempts after this many failures, an input moves to {@code deadLetterStream}
 * @param retryDelay the wait after an input's first failure, which doubles up to a minute
 * @param hostTimeout how long another host may be silent before this one removes it
 * @param maxBatchSize how many waiting inputs of an inbox may share one transaction
 */
public record GroupOptions(
    String group,
    int maxAttempts,
    String deadLetterStream,
    Duration retryDelay,
    Duration hostTimeout,
    int maxBatchSize) {
  static final String STREAM_PREFIX = "consumer-groups/";

  public GroupOptions {
    throwIfPresent(NameChecks.checkName("group", group));
    if (group.contains("/")) {
      throw new IllegalArgumentException("group is \"" + group + "\"; expected a name without /");
    }
    throwIfPresent(NameChecks.checkStreamName(deadLetterStream));
    ClientBuilder.checkAtLeast("maxAttempts", maxAttempts, 1);
    ClientBuilder.checkAtLeast("maxBatchSize", maxBatchSize, 1);
    ClientBuilder.checkPositive("retryDelay", retryDelay);
    if (hostTimeout.toSeconds() < 1 || hostTimeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(
          "hostTimeout is " + hostTimeout + "; expected 1 s to a day");
    }
  }

  /** Returns 5 attempts, {@code consumer-groups/GROUP/dead-letters}, 250 ms, 3 s and no batches. */
  public static GroupOptions of(String group) {
    String deadLetterStream = STREAM_PREFIX + group + "/dead-letters";
    return new GroupOptions(
        group, 5, deadLetterStream, Duration.ofMillis(250), Duration.ofSeconds(3), 1);
  }

  public GroupOptions withMaxAttempts(int attemptCount) {
    return new GroupOptions(
        group, attemptCount, deadLetterStream, retryDelay, hostTimeout, maxBatchSize);
  }

  public GroupOptions withDeadLetterStream(String stream) {
    return new GroupOptions(group, maxAttempts, stream, retryDelay, hostTimeout, maxBatchSize);
  }

  public GroupOptions withRetryDelay(Duration delay) {
    return new GroupOptions(group, maxAttempts, deadLetterStream, delay, hostTimeout, maxBatchSize);
  }

  public GroupOptions withHostTimeout(Duration timeout) {
    return new GroupOptions(
        group, maxAttempts, deadLetterStream, retryDelay, timeout, maxBatchSize);
  }

  public GroupOptions withMaxBatchSize(int inputCount) {
    return new GroupOptions(
        group, maxAttempts, deadLetterStream, retryDelay, hostTimeout, inputCount);
  }

  /** Returns the name of the membership stream, or throws if {@code prefix} gives no valid one. */
  String getMembersStream(String prefix) {
    String stream = STREAM_PREFIX + group + "/members/" + prefix;
    throwIfPresent(NameChecks.checkName("membership stream of this group and prefix", stream));
    return stream;
  }

  private static void throwIfPresent(@Nullable ErrorDetail error) {
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
  }
}
