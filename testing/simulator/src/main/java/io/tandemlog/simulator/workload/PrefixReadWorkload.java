package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamLag;
import io.tandemlog.client.StreamPage;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes tasks between streams while readers count them by prefix. Each transaction appends one
 * task, and consumes another by a cursor or by a trim. So exactly {@code TASK_COUNT} tasks wait at
 * every timestamp, and a read, a lag or a paged listing with another count has mixed two.
 */
public final class PrefixReadWorkload {
  private static final String PREFIX = "tasks/";
  private static final String CURSOR = "done";
  private static final int TASK_COUNT = 4;
  private static final int STREAMS_PER_TASK = 3;
  private static final int READER_COUNT = 2;

  /** A call must be exact or fail with one of these, or with a retryable error. */
  private static final Set<ErrorCode> EXPECTED_ERRORS =
      EnumSet.of(ErrorCode.SNAPSHOT_EXPIRED, ErrorCode.OFFSET_TRIMMED, ErrorCode.HISTORY_CHANGED);

  private final SimulatedCluster cluster;
  private final Map<String, Long> counts;
  private final RandomGenerator random;
  private final TandemClient writer;
  private final TandemClient reader;
  private final boolean trimsTasks;
  private final long[] nextOffsets = new long[TASK_COUNT * STREAMS_PER_TASK];
  private int runningCount;
  private boolean isStopped;
  private @Nullable String violation;

  private PrefixReadWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    random = cluster.getScheduler().splitRandom();
    trimsTasks = random.nextBoolean();
    writer = cluster.addClient(AgentWorkload::setLongTimeouts).client();
    reader = cluster.addClient().client();
  }

  public static PrefixReadWorkload startWorkload(
      SimulatedCluster cluster, Map<String, Long> counts) {
    var workload = new PrefixReadWorkload(cluster, counts);
    Transaction.Builder builder = Transaction.builder();
    for (int task = 0; task < TASK_COUNT; task++) {
      builder.append(getStream(task), "task");
      workload.nextOffsets[task] = 1;
    }
    var _ = workload.writer.commit(builder.build()).thenRun(workload::startCalls);
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  public void finish() {
    cluster.waitUntil("the calls on the prefix of tasks", () -> runningCount == 0);
    // A recovery with data loss can keep half of a transaction.
    if (violation != null
        && IntStream.range(0, nextOffsets.length)
            .noneMatch(index -> cluster.isHistoryChangeAllowed(getStream(index)))) {
      throw new AssertionError("a call on a prefix is wrong: " + violation);
    }
    writer.close();
    reader.close();
  }

  private static String getStream(int index) {
    return PREFIX + index;
  }

  private void startCalls() {
    IntStream.range(0, TASK_COUNT).forEach(this::passTask);
    IntStream.range(0, READER_COUNT).forEach(_ -> countTasks());
  }

  /** Each task has its own streams, so its next offsets are known. It stops at a failure. */
  private void passTask(int sourceIndex) {
    int targetIndex = (sourceIndex + TASK_COUNT) % nextOffsets.length;
    String source = getStream(sourceIndex);
    Transaction.Builder builder = Transaction.builder().append(getStream(targetIndex), "task");
    if (trimsTasks) {
      builder.trim(source, nextOffsets[sourceIndex]);
    } else {
      builder.setCursor(source, CURSOR, nextOffsets[sourceIndex]);
    }
    nextOffsets[targetIndex]++;
    CompletableFuture<CommitResult> commit = writer.commit(builder.build());
    runningCount++;
    var _ =
        commit.whenComplete(
            (_, error) -> {
              runningCount--;
              if (error == null) {
                scheduleUnlessStopped(40 * MILLISECOND, () -> passTask(targetIndex));
              }
            });
  }

  private void countTasks() {
    switch (random.nextInt(trimsTasks ? 3 : 2)) {
      case 0 -> checkCount("read", readTasks());
      case 1 ->
          checkCount(
              "lag",
              reader
                  .listLags(PREFIX, CURSOR, Integer.MAX_VALUE)
                  .thenApply(lags -> lags.stream().mapToLong(StreamLag::lag).sum()));
      default -> checkCount("listing", listTasks(null, random.nextInt(1, 8), 0));
    }
  }

  private CompletableFuture<Long> readTasks() {
    Position start = trimsTasks ? Position.earliest() : Position.cursor(CURSOR);
    return reader.readPrefix(PREFIX, start, Position.tail(), Long.MAX_VALUE, _ -> {});
  }

  private CompletableFuture<Long> listTasks(@Nullable String pageToken, int limit, long taskCount) {
    return reader
        .listPage(PREFIX, pageToken, limit)
        .thenCompose(
            page -> {
              long sum = taskCount;
              for (StreamSummary stream : page.streams()) {
                sum += stream.nextOffset() - stream.firstOffset();
              }
              return page.nextPageToken() == null
                  ? CompletableFuture.completedFuture(sum)
                  : listAfterPause(page, limit, sum);
            });
  }

  private CompletableFuture<Long> listAfterPause(StreamPage page, int limit, long taskCount) {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    cluster.getScheduler().schedule(1L << random.nextInt(20, 31), () -> pause.complete(null));
    return pause.thenCompose(_ -> listTasks(page.nextPageToken(), limit, taskCount));
  }

  private void checkCount(String call, CompletableFuture<Long> taskCount) {
    runningCount++;
    var _ =
        taskCount.whenComplete(
            (count, failure) -> {
              runningCount--;
              if (failure == null) {
                counts.merge("workload.prefix_" + call, 1L, Long::sum);
                if (count != TASK_COUNT) {
                  violation = "a %s has %d tasks, expected %d".formatted(call, count, TASK_COUNT);
                }
              } else {
                TandemException error = TandemException.unwrap(failure);
                if (!error.isRetryable() && !EXPECTED_ERRORS.contains(error.getCode())) {
                  violation = "a %s has failed with %s".formatted(call, error);
                }
              }
              scheduleUnlessStopped(200 * MILLISECOND, this::countTasks);
            });
  }

  private void scheduleUnlessStopped(long maxDelayNanos, Runnable task) {
    cluster
        .getScheduler()
        .schedule(
            random.nextLong(maxDelayNanos),
            () -> {
              if (!isStopped) {
                task.run();
              }
            });
  }
}
