package io.tandemlog.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.SharedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges and follows across a recovery with data loss, checked against what that still promises.
 */
public final class RecoveryWorkload {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final List<String> STREAMS =
      IntStream.range(0, 8).mapToObj(index -> "recovered-" + index).toList();
  private static final Comparator<StreamRecord> COMMIT_ORDER =
      Comparator.comparingLong(StreamRecord::getTimestamp)
          .thenComparingLong(StreamRecord::getClientId)
          .thenComparingLong(StreamRecord::getSequence);
  private static final Set<ErrorCode> EXPECTED_ERRORS =
      Set.of(ErrorCode.HISTORY_CHANGED, ErrorCode.EXPIRED);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final long commitNanos;

  private final TandemClient client;
  private final TandemClient abortedClient;
  private final List<Exchange> allExchanges = new ArrayList<>();
  private final List<Exchange> durableExchanges = new ArrayList<>();
  private final List<Exchange> pendingExchanges = new ArrayList<>();
  private final PositionRecorder recorder;
  private final Map<String, Long> durableLengths = new TreeMap<>();
  private int exchangeCount;

  /** Commit timestamps minus the scheduler's time. It is slightly too high. */
  private long timestampOffsetMicros;

  private long lossTimestamp;

  private record Exchange(
      String text, List<String> streams, CompletableFuture<CommitResult> result) {}

  public RecoveryWorkload(SimulatedCluster cluster, RandomGenerator random, long commitNanos) {
    this.cluster = cluster;
    this.random = random;
    this.commitNanos = commitNanos;

    client = cluster.addClient(builder -> builder.requestTimeout(LONG_TIMEOUT)).client();
    abortedClient = cluster.addClient().client();
    recorder = PositionRecorder.followStreams(client, STREAMS);
  }

  /** Commits exchanges, and waits until every replica has them. No recovery may lose these. */
  public void commitDurably() {
    long startMicros = cluster.getScheduler().getNanos() / 1000;
    for (Exchange exchange : commitToEveryStream()) {
      CommitResult result = exchange.result.resultNow();
      timestampOffsetMicros = Math.max(timestampOffsetMicros, result.getTimestamp() - startMicros);
      exchange.streams.forEach(stream -> durableLengths.merge(stream, 1L, Long::sum));
    }
    cluster.waitUntilQuiescent();
    // A follower can apply an entry before its own disk has it.
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isServing()) {
        SharedLog log = node.getDisk().getStorage().getLog();
        long endPosition = log.getEndPosition();
        log.requestSync();
        cluster.waitUntil(
            "a sync of " + node, () -> !node.isServing() || log.getSyncedPosition() >= endPosition);
      }
    }
  }

  /** Submits exchanges that overlap, and returns while the last ones are in flight. */
  public void submitCommits(int commitCount) {
    for (int i = 0; i < commitCount; i++) {
      pendingExchanges.add(submitExchange(client, random.nextInt(STREAMS.size())));
      submitExchange(abortedClient, random.nextInt(STREAMS.size()));
      cluster.getScheduler().runFor(random.nextLong(commitNanos / 4));
    }
  }

  /** Notes the time of the loss, and leaves transactions in doubt that nobody sends again. */
  public void onMajorityLost() {
    lossTimestamp = timestampOffsetMicros + cluster.getScheduler().getNanos() / 1000;
    // Cluster time can step forward after the offset was measured.
    for (SimulatedNode node : cluster.getNodes()) {
      ClusterView view = node.getNode().getClusterView(0);
      if (view != null) {
        lossTimestamp = Math.max(lossTimestamp, view.getClusterMicros());
      }
    }
    cluster.getScheduler().trace(() -> "cluster time at the loss is " + lossTimestamp);
    abortedClient.abort();
  }

  /** Stops checking the commits that a lost leader may have acknowledged. */
  public void forgetAnsweredCommits() {
    cluster.getScheduler().runFor(4 * commitNanos);
    pendingExchanges.removeIf(exchange -> exchange.result.isDone());
  }

  /**
   * Checks that a commit which completed after the loss has all its records, and that a follow
   * either ends with HISTORY_CHANGED or has delivered exactly its stream.
   */
  public void checkAndClose() {
    cluster.waitUntil(
        "the commits that span the recovery",
        () -> pendingExchanges.stream().allMatch(exchange -> exchange.result.isDone()));
    for (Exchange exchange : pendingExchanges) {
      if (exchange.result.isCompletedExceptionally()) {
        checkError(exchange.text, TandemException.unwrap(exchange.result.exceptionNow()));
      } else {
        durableExchanges.add(exchange);
      }
    }
    commitToEveryStream();
    cluster.waitUntilQuiescent();
    cluster.waitUntilNoProblem(this::findFollowProblem);
    Map<String, List<String>> texts = readTexts();
    for (Exchange exchange : durableExchanges) {
      long[] offsets = exchange.result.resultNow().getOffsets();
      for (int i = 0; i < offsets.length; i++) {
        List<String> streamTexts = requireNonNull(texts.get(exchange.streams.get(i)));
        boolean isPresent =
            offsets[i] < streamTexts.size()
                && streamTexts.get((int) offsets[i]).equals(exchange.text);
        if (!isPresent && !mayBeLost(exchange, i)) {
          throw new AssertionError(
              "after the recovery, a record is missing: "
                  + exchange
                  + " with result "
                  + exchange.result.resultNow()
                  + " in "
                  + texts);
        }
      }
    }
    checkPositions(readRecords(PositionRecorder::formatIdentity));
    checkStreamOrder();
    checkIntactExchanges(texts);
    client.close();
  }

  /** In an intact partition, a follow or a position fails exactly if it has had a lost record. */
  private void checkPositions(Map<String, List<String>> identities) {
    for (String stream : STREAMS) {
      Optional<ErrorCode> code =
          Optional.ofNullable(recorder.getError(stream)).map(TandemException::getCode);
      checkOutcome(stream, recorder.getTexts(stream).size(), code, identities);
    }
    recorder.resumeAll(
        cluster,
        client,
        (position, code) -> checkOutcome(position.stream(), position.offset(), code, identities));
  }

  private void checkOutcome(
      String stream, int offset, Optional<ErrorCode> code, Map<String, List<String>> identities) {
    List<String> followed = recorder.getIdentities(stream).subList(0, offset);
    List<String> stored = requireNonNull(identities.get(stream));
    boolean isLost = Collections.indexOfSubList(stored, followed) != 0;
    boolean isExpected =
        code.isEmpty()
            ? !isLost
            : code.get() == ErrorCode.HISTORY_CHANGED && (isLost || isRecovered(stream));
    if (!isExpected) {
      throw new AssertionError(
          "after the recovery, a follow at offset %d of %s got %s; it had %s, and the stream has %s"
              .formatted(offset, stream, code, followed, stored));
    }
  }

  /** P3 holds even in a recovered partition. */
  private void checkStreamOrder() {
    Map<String, StreamRecord> lastRecords = new TreeMap<>();
    for (StreamRecord record : cluster.waitFor(client.readAll(STREAMS, Position.earliest()))) {
      StreamRecord previous = lastRecords.put(record.getStream(), record);
      if (previous != null && COMMIT_ORDER.compare(previous, record) >= 0) {
        throw new AssertionError("after the recovery, " + previous + " sorts after " + record);
      }
    }
  }

  /** An exchange that touches no recovered partition keeps P1, P2 and P5. */
  private void checkIntactExchanges(Map<String, List<String>> texts) {
    for (Exchange exchange : allExchanges) {
      if (exchange.streams.stream().anyMatch(this::isRecovered)) {
        continue;
      }
      List<Integer> copyCounts =
          exchange.streams.stream()
              .map(
                  stream -> Collections.frequency(requireNonNull(texts.get(stream)), exchange.text))
              .toList();
      boolean mayBeAbsent = exchange.result.state() != Future.State.SUCCESS;
      if (!copyCounts.equals(List.of(1, 1)) && !(mayBeAbsent && copyCounts.equals(List.of(0, 0)))) {
        throw new AssertionError(
            "after the recovery, intact partitions have " + copyCounts + " copies of " + exchange);
      }
    }
  }

  private boolean isRecovered(String stream) {
    ClusterView view = requireNonNull(cluster.getNode(0).getNode().getClusterView(0));
    int partitionId = new StreamName(stream.getBytes(UTF_8)).getPartition(view.getPartitions());
    return view.getRecoveryNumber(partitionId) > 0;
  }

  /**
   * The result of a commit that completed just before the loss can arrive at any later time. A new
   * leader proposes above its ceiling, so the timestamp can lead cluster time.
   */
  private boolean mayBeLost(Exchange exchange, int recordIndex) {
    CommitResult result = exchange.result.resultNow();
    return pendingExchanges.contains(exchange)
        && result.getTimestamp() <= lossTimestamp + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS
        && result.getOffsets()[recordIndex]
            >= requireNonNull(durableLengths.get(exchange.streams.get(recordIndex)));
  }

  private List<Exchange> commitToEveryStream() {
    List<Exchange> exchanges =
        IntStream.range(0, STREAMS.size())
            .mapToObj(index -> submitExchange(client, index))
            .toList();
    exchanges.forEach(exchange -> cluster.waitFor(exchange.result));
    durableExchanges.addAll(exchanges);
    return exchanges;
  }

  private Exchange submitExchange(TandemClient submitter, int senderIndex) {
    String sender = STREAMS.get(senderIndex);
    String receiver =
        STREAMS.get((senderIndex + random.nextInt(1, STREAMS.size())) % STREAMS.size());
    String text = "t" + exchangeCount++;
    Transaction transaction =
        Transaction.builder().append(sender, text).append(receiver, text).build();
    allExchanges.add(
        new Exchange(text, List.of(sender, receiver), submitter.commit(transaction, LONG_TIMEOUT)));
    return allExchanges.getLast();
  }

  private void checkError(String subject, TandemException error) {
    if (!EXPECTED_ERRORS.contains(error.getCode())) {
      throw new AssertionError("after the recovery, an unexpected error: " + subject, error);
    }
  }

  private @Nullable String findFollowProblem() {
    Map<String, List<String>> texts = readTexts();
    return STREAMS.stream()
        .filter(stream -> recorder.getError(stream) == null)
        .filter(stream -> !Objects.equals(recorder.getTexts(stream), texts.get(stream)))
        .map(
            stream ->
                "a follow across the recovery: %s delivered %s, expected %s"
                    .formatted(stream, recorder.getTexts(stream), texts.get(stream)))
        .findFirst()
        .orElse(null);
  }

  private Map<String, List<String>> readTexts() {
    return readRecords(StreamRecord::getText);
  }

  private Map<String, List<String>> readRecords(Function<StreamRecord, String> formatter) {
    List<StreamRecord> records = cluster.waitFor(client.readAll(STREAMS, Position.earliest()));
    Map<String, List<String>> texts = new TreeMap<>();
    STREAMS.forEach(stream -> texts.put(stream, new ArrayList<>()));
    records.forEach(
        record -> requireNonNull(texts.get(record.getStream())).add(formatter.apply(record)));
    return texts;
  }
}
