package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.MemorySettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** One partition, whose only checkpoints are those that its memory budget triggers. */
class PartitionMemoryTest {
  private static final int CACHE_BYTES = 256 << 10;
  private static final int UNSTORED_BYTES = 256 << 10;
  private static final int MAX_UNSTORED_BYTES = 3 * UNSTORED_BYTES;
  private static final int CURSOR_COUNT = 100;
  private static final int CURSOR_NAME_BYTES = 200;

  /** A lower bound for the heap of a stream with cursors. */
  private static final int STREAM_BYTES = CURSOR_COUNT * CURSOR_NAME_BYTES;

  private static final int STREAM_COUNT = 200;
  private static final Map<String, String> METADATA = Map.of("name", "m".repeat(4000));

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.cluster.findLeader(0);
  private final SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
  private final TandemClient client = scenario.connectClient(leader);

  @Test
  void fewStreamsWithManyCursorsAreCheckpointedAndEvicted() {
    writeStreamsWithCursors();

    assertThat(scenario.getCount("replication.checkpoint_written"))
        .isGreaterThan(3L * STREAM_COUNT * STREAM_BYTES / MAX_UNSTORED_BYTES);
    assertCursorCommitLoadsStream("stream-0", 2, 3);
  }

  @Test
  void followDoesNotKeepCursorsInMemory() {
    FollowEvents events = FollowEvents.followStream(client, "stream-0", Position.earliest());
    writeStreamsWithCursors();

    assertCursorCommitLoadsStream("stream-0", 2, 3);
    events.awaitTexts(scenario, List.of("first", "second"));
  }

  @Test
  void replayWaitsForCheckpointsAtTheLimit() {
    writeStreamsWithCursors();
    scenario.cluster.waitUntilReplicated();
    // No flush of the store has made a checkpoint durable.
    follower.powerOff();
    follower.start();
    follower.getProcess().setWorkDelayNanos(200 * MILLISECOND);
    scenario.cluster.waitUntil(
        "the start of the replay", () -> follower.isServing() && getPublishedCount(follower) > 0);
    follower.getProcess().setWorkersBlocked(true);
    scenario.runFor(SECOND);

    assertThat(getPublishedCount(follower)).isLessThan(MAX_UNSTORED_BYTES / STREAM_BYTES);
    assertThat(scenario.getCount("partition.apply_waited_for_checkpoint")).isPositive();
    follower.getProcess().setWorkDelayNanos(0);
    follower.getProcess().setWorkersBlocked(false);
    scenario.cluster.waitUntilQuiescent();
    assertThat(follower.getDataPlane(0).computeStateHash(0))
        .isEqualTo(leader.getDataPlane(0).computeStateHash(0));
  }

  @Test
  void limitCountsTheCopiesOfCursorsInACheckpointsBatch() {
    for (String stream : createNames("stream-", STREAM_COUNT)) {
      writeStreamWithCursors(stream);
      // Otherwise the schedule decides how many later streams a requested checkpoint includes.
      scenario.runFor(SECOND);
    }

    // A replica requests a checkpoint at 2 * UNSTORED_BYTES, and a stream takes 3 * STREAM_BYTES.
    assertThat(scenario.getCount("replication.checkpoint_written") / 3)
        .isGreaterThanOrEqualTo(STREAM_COUNT * 3L * STREAM_BYTES / (2 * UNSTORED_BYTES));
  }

  @Test
  void wideAppendIsSpreadOverCheckpoints() {
    String[] streams = createNames("stream-", STREAM_COUNT).toArray(String[]::new);
    assertCheckpointsStayWithinLimit(() -> scenario.commit(client, appendToAll("text", streams)));
  }

  @Test
  void retentionTrimsAreSpreadOverCheckpoints() {
    assertCheckpointsStayWithinLimit(
        () -> {
          scenario.cluster.waitFor(
              client.admin("retention", "{\"prefix\":\"stream-\",\"max_age_s\":1}"));
          scenario.runFor(30 * SECOND);
        });
  }

  @Test
  void formerLeaderReleasesItsTransactions() {
    scenario.commit(client, appendToAll("text", "stream"));
    WeakReference<Object> overlay = referenceOverlay();
    scenario.listOtherNodes(leader).forEach(node -> scenario.holdMessages(node, leader));
    scenario.runFor(10 * SECOND);

    System.gc();
    assertThat(overlay.get()).isNull();
  }

  @Test
  void appendsLoadNoCursorsAndCheckpointsKeepThem() {
    writeStreamsWithCursors();
    List<String> streams = createNames("stream-", STREAM_COUNT / 2);
    scenario.commit(client, appendToAll("text", streams.toArray(String[]::new)));
    scenario.cluster.waitUntilQuiescent();
    long waitCount = countStreamLoads();

    scenario.commit(client, appendToAll("text", streams.toArray(String[]::new)));
    scenario.cluster.waitUntilQuiescent();

    assertThat(countStreamLoads())
        .as("without their cursors, all streams fit into the cache")
        .isEqualTo(waitCount);
    String cursor = formatCursorName(7);
    assertThat(scenario.cluster.waitFor(client.listStreams("", "", 1000))).hasSize(STREAM_COUNT);
    assertThat(scenario.cluster.waitFor(client.stat(streams)))
        .hasSameSizeAs(streams)
        .allMatch(state -> state.nextOffset() == 3 && state.cursors().size() == CURSOR_COUNT)
        .allMatch(state -> state.cursors().get(cursor) == 7);
  }

  @Test
  void wideTransactionLoadsOnlyTheCursorsThatItNames() {
    writeStreamsWithCursors();
    List<String> streams = createNames("stream-", STREAM_COUNT / 2);
    String cursor = formatCursorName(7);
    long[] loadCounts = new long[2];
    for (int round = 0; round < loadCounts.length; round++) {
      Transaction.Builder builder = Transaction.builder().sender("sender");
      for (String stream : streams) {
        builder.expectCursor(stream, cursor, 7 + round).setCursor(stream, cursor, 8 + round);
      }
      scenario.commit(client, builder);
      scenario.cluster.waitUntilQuiescent();
      loadCounts[round] = countStreamLoads();
    }
    assertThat(loadCounts[1])
        .as("with one cursor each, all streams fit into the cache")
        .isEqualTo(loadCounts[0]);

    scenario.restartNode(leader);
    assertThat(scenario.cluster.waitFor(scenario.connectClient().stat(streams)))
        .hasSameSizeAs(streams)
        .allMatch(state -> state.cursors().size() == CURSOR_COUNT)
        .allMatch(state -> state.cursors().get(cursor) == 9)
        .allMatch(state -> state.cursors().get(formatCursorName(8)) == 8);
  }

  @Test
  void wideRemovalOfCursorsLoadsNoOtherCursors() {
    writeStreamsWithCursors();
    List<String> streams = createNames("stream-", STREAM_COUNT / 2);
    Transaction.Builder builder = Transaction.builder().sender("sender");
    streams.forEach(stream -> builder.removeCursor(stream, formatCursorName(7)));

    assertStreamHeapStaysBelow(3 * CACHE_BYTES, client.commit(builder.build()));

    scenario.restartNode(leader);
    assertThat(scenario.cluster.waitFor(scenario.connectClient().stat(streams)))
        .hasSameSizeAs(streams)
        .allMatch(state -> state.cursors().size() == CURSOR_COUNT - 1)
        .noneMatch(state -> state.cursors().containsKey(formatCursorName(7)));
  }

  @Test
  void tombstonesOfABusyStreamAreBounded() {
    writeStreamsWithCursors();
    for (int round = 0; round < 30; round++) {
      Transaction.Builder builder = appendToAll("text", "stream-0");
      createNames(round + "/", 200).forEach(name -> builder.removeCursor("stream-0", name));
      scenario.commit(client, builder);
    }
    scenario.cluster.waitUntilQuiescent();

    assertThat(Math.max(measureStreamHeap(leader), measureStreamHeap(follower)))
        .isLessThan(2 * CACHE_BYTES);
    assertThat(scenario.cluster.waitFor(client.stat("stream-0")).cursors()).hasSize(CURSOR_COUNT);
  }

  @Test
  void requestsThatReturnNoCursorsTransferNone() {
    writeStreamsWithCursors();
    List<String> streams = createNames("stream-", STREAM_COUNT);
    TandemClient remote = scenario.connectClient(follower);
    // One transfer of all cursors takes 4 s.
    scenario.network.limitBandwidth(leader.getHost(), STREAM_COUNT * STREAM_BYTES / 4);
    long startNanos = scenario.getNanos();

    assertThat(scenario.cluster.waitFor(remote.readAll(streams, Position.earliest())))
        .hasSameSizeAs(streams);
    assertThat(scenario.cluster.waitFor(remote.listLags("stream-", formatCursorName(0), 1000)))
        .hasSameSizeAs(streams);
    assertThat(scenario.cluster.waitFor(remote.deletePrefix("stream-"))).isEqualTo(STREAM_COUNT);

    assertThat(scenario.getNanos() - startNanos).isLessThan(2 * SECOND);
    assertThat(scenario.cluster.waitFor(client.stat("stream-0")).cursors()).hasSize(CURSOR_COUNT);
  }

  @Test
  void followsAndAppendsLoadNoMetadataAndCheckpointsKeepIt() {
    List<String> streams = writeStreamsWithMetadata();
    List<FollowEvents> follows =
        streams.stream()
            .map(stream -> FollowEvents.followStream(client, stream, Position.earliest()))
            .toList();
    follows.forEach(events -> events.awaitTexts(scenario, List.of("first")));
    assertThat(measureStreamHeap(leader)).isLessThan(3 * CACHE_BYTES);

    Transaction append = appendToAll("second", streams.toArray(String[]::new)).build();
    assertStreamHeapStaysBelow(3 * CACHE_BYTES, client.commit(append));

    // These writes evict the streams, so that the store has to answer.
    writeStreamsWithCursors();
    assertThat(scenario.cluster.waitFor(client.stat(streams)))
        .hasSameSizeAs(streams)
        .allMatch(state -> state.nextOffset() == 2 && state.metadata().equals(METADATA));
    assertThat(measureStreamHeap(leader)).isLessThan(3 * CACHE_BYTES);
  }

  @Test
  void expiryLoadsNoMetadata() {
    List<String> streams = writeStreamsWithMetadata();
    scenario.cluster.waitFor(client.admin("retention", "{\"prefix\":\"agent-\",\"max_idle_s\":1}"));
    CompletableFuture<Void> end = new CompletableFuture<>();
    leader.getProcess().getLoop(0).schedule(30 * SECOND, () -> end.complete(null));

    assertStreamHeapStaysBelow(3 * CACHE_BYTES, end);

    // Only stored streams expire, and no checkpoint has the last ones.
    assertThat(scenario.cluster.waitFor(client.stat(streams.subList(0, 400))))
        .allMatch(state -> state.startOffset() == 1 && state.metadata().isEmpty());
  }

  @Test
  void limitCountsTheCopiesOfKeysInACheckpointsBatch() {
    int keyBytes = 240;
    List<String> keys = createNames("k".repeat(keyBytes), 4000);
    for (int index = 0; index < keys.size(); index += 100) {
      for (String key : keys.subList(index, index + 100)) {
        var _ = client.commit(appendToAll("", "stream").idempotencyKey(key).build());
      }
      scenario.runFor(SECOND);
    }

    // A replica requests a checkpoint at 2 * UNSTORED_BYTES, and a key takes 3 * keyBytes.
    assertThat(scenario.getCount("replication.checkpoint_written") / 3)
        .isGreaterThanOrEqualTo(keys.size() * 3L * keyBytes / (2 * UNSTORED_BYTES));
  }

  @Test
  void cursorLimitCountsTheCursorsThatAreOnlyInTheStore() {
    writeStreamsWithCursors();
    Transaction.Builder builder = Transaction.builder().sender("sender");
    createNames("new-", Limits.MAX_CURSORS_PER_STREAM - CURSOR_COUNT - 1)
        .forEach(name -> builder.setCursor("stream-0", name, 1));
    scenario.commit(client, builder);
    // The next leader has set those cursors without knowing whether they were new.
    scenario.restartNode(leader);
    TandemClient other = scenario.connectClient();
    scenario.commit(other, appendToAll("", "sender").setCursor("stream-0", "last", 1));
    scenario.commit(other, appendToAll("", "sender").setCursor("stream-0", formatCursorName(1), 5));

    Transaction excess = appendToAll("", "sender").setCursor("stream-0", "excess", 1).build();
    assertThat(scenario.awaitError(other.commit(excess))).hasMessageContaining("1025 cursors");
  }

  @Test
  void cursorsThatReadsLoadIntoCachedStreamsAreEvicted() {
    writeStreamsWithCursors();
    List<String> streams = createNames("stream-", STREAM_COUNT / 2);
    scenario.commit(client, appendToAll("text", streams.toArray(String[]::new)));
    // Any later entry, such as the client's FINISH, would evict too.
    scenario.runFor(60 * SECOND);

    streams.forEach(stream -> scenario.cluster.waitFor(client.stat(stream)));

    // The followers still have the stream, and set a cursor without loading the others.
    assertCursorCommitLoadsStream("stream-0", 3, 1);
  }

  @Test
  void readsOfOneStreamShareTheLoadOfItsCursors() {
    writeStreamsWithCursors();
    scenario.runFor(60 * SECOND);
    leader.getProcess().setWorkDelayNanos(20 * MILLISECOND);

    var all = createNames("stream-", STREAM_COUNT).stream().map(client::stat).toList();
    var repeated = client.stat("stream-0");
    scenario.runFor(200 * MILLISECOND);

    assertThat(all.get(STREAM_COUNT / 2)).isNotDone();
    assertThat(repeated).as("a read that would keep the cursors in memory").isCompleted();
  }

  @Test
  void statFailsIfItsCursorsExceedTheGatewaysHeap() {
    writeStreamsWithCursors();

    // The cursors have 20 MB, and the heap 32 MiB.
    var states = client.stat(Collections.nCopies(1000, "stream-0"));

    assertThat(scenario.awaitError(states).getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void readsAboveTheLimitOfPendingLoadsAreRefusedAndRepeated() {
    writeStreamsWithCursors();
    leader.getProcess().setWorkersBlocked(true);
    var results =
        IntStream.range(0, 8)
            .mapToObj(index -> scenario.connectClient().stat(createNames(index + "/", 500)))
            .toList();
    scenario.runFor(Scenario.STEP_NANOS);

    long earlyRefusalCount = scenario.getCount("read.load_queue_full");
    assertThat(earlyRefusalCount).isPositive();
    scenario.runFor(19 * Scenario.STEP_NANOS);
    assertThat(scenario.getCount("read.load_queue_full"))
        .as("refusals in 20 times as long, with backoff")
        .isLessThan(5 * earlyRefusalCount);
    leader.getProcess().setWorkersBlocked(false);
    results.forEach(result -> assertThat(scenario.cluster.waitFor(result)).hasSize(500));
  }

  private void assertStreamHeapStaysBelow(long limitBytes, CompletableFuture<?> operation) {
    while (!operation.isDone()) {
      scenario.runFor(MILLISECOND / 2);
      assertThat(measureStreamHeap(leader)).isLessThan(limitBytes);
      assertThat(measureStreamHeap(follower)).isLessThan(limitBytes);
    }
    scenario.cluster.waitFor(operation);
    scenario.cluster.waitUntilQuiescent();
  }

  private static long measureStreamHeap(SimulatedNode node) {
    return node.getDataPlane(0).measureStreamHeap(0);
  }

  private List<String> writeStreamsWithMetadata() {
    List<String> streams = createNames("agent-", 500);
    streams.forEach(
        stream ->
            scenario.commit(client, appendToAll("first", stream).setMetadata(stream, METADATA)));
    scenario.cluster.waitUntilQuiescent();
    return streams;
  }

  private WeakReference<Object> referenceOverlay() {
    FieldSupport fields = FieldSupport.extraction();
    Object[] leaders =
        fields.fieldValue("partitions.leaders", Object[].class, leader.getDataPlane(0));
    return new WeakReference<>(fields.fieldValue("commits.overlay", Object.class, leaders[0]));
  }

  /** {@code change} changes most streams, whose cursors a checkpoint then writes again. */
  private void assertCheckpointsStayWithinLimit(Runnable change) {
    writeStreamsWithCursors();
    scenario.cluster.waitUntilQuiescent();
    long checkpointCount = scenario.getCount("replication.checkpoint_written");

    change.run();
    scenario.cluster.waitUntilQuiescent();

    assertThat((scenario.getCount("replication.checkpoint_written") - checkpointCount) / 3)
        .as("checkpoints per replica")
        .isGreaterThanOrEqualTo(STREAM_COUNT * STREAM_BYTES / MAX_UNSTORED_BYTES);
  }

  private void assertCursorCommitLoadsStream(
      String stream, long expectedNextOffset, int expectedLoadCount) {
    scenario.cluster.waitUntilQuiescent();
    long waitCount = countStreamLoads();
    scenario.commit(
        client, appendToAll("second", stream).setCursor(stream, formatCursorName(0), 0));
    scenario.cluster.waitUntilQuiescent();

    assertThat(countStreamLoads() - waitCount)
        .as("the replicas that loaded %s", stream)
        .isEqualTo(expectedLoadCount);
    var state = scenario.cluster.waitFor(client.stat(stream));
    assertThat(state.nextOffset()).isEqualTo(expectedNextOffset);
    assertThat(state.cursors()).hasSize(CURSOR_COUNT);
  }

  /** A leader loads a stream for the PREPARE, and a follower for the PUBLISH row. */
  private long countStreamLoads() {
    return scenario.getCount("commit.waited_for_stream")
        + scenario.getCount("partition.apply_waited_for_streams");
  }

  private void writeStreamsWithCursors() {
    createNames("stream-", STREAM_COUNT).forEach(this::writeStreamWithCursors);
  }

  private void writeStreamWithCursors(String stream) {
    Transaction.Builder builder = appendToAll("first", stream);
    for (int i = 0; i < CURSOR_COUNT; i++) {
      builder.setCursor(stream, formatCursorName(i), i);
    }
    scenario.commit(client, builder);
  }

  private static String formatCursorName(int index) {
    return "c".repeat(CURSOR_NAME_BYTES) + index;
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static long getPublishedCount(SimulatedNode node) {
    return node.getDataPlane(0).getPublishedCount(0);
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    ReplicationSettings replication = settings.replication();
    long loopCount = settings.loopCount();
    return settings
        .withData(
            data.withMemory(
                new MemorySettings(
                    loopCount * CACHE_BYTES,
                    loopCount * UNSTORED_BYTES,
                    loopCount * MAX_UNSTORED_BYTES,
                    data.memory().transactionBytes(),
                    /* evictedStreamBytes= */ 0)))
        .withReplication(
            new ReplicationSettings(
                1L << 40,
                Duration.ofDays(1),
                replication.unappliedBytes(),
                replication.followerWindowBytes(),
                replication.operationsBytes(),
                replication.catchUpBytesPerSecond(),
                replication.chunkBytes(),
                replication.recentEntryCount()));
  }
}
