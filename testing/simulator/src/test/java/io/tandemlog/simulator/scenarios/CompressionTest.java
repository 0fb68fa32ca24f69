package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.CompressedCommit.compressZeros;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Compression;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed records, between clients with and without zstd. */
class CompressionTest {
  private static final int MAX_BYTES = Limits.MAX_RECORD_DATA_BYTES;
  private static final String LARGEST_TEXT = "x".repeat(MAX_BYTES);

  private final Scenario scenario = Scenario.startCluster(3, 4);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode gateway = cluster.getNode(0);

  @ParameterizedTest
  @EnumSource(Compression.class)
  void liveAndFetchedRecordsHaveTheirOriginalBytes(Compression compression) {
    List<String> texts = List.of("", "a".repeat(300), "b".repeat(300), "c", LARGEST_TEXT);
    TandemClient reader = connectClient(compression);
    List<FollowEvents> follows = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      follows.add(FollowEvents.followStream(reader, "a", Position.offset(0)));
    }
    scenario.runFor(Scenario.STEP_NANOS);
    Transaction.Builder builder = Transaction.builder().setCursor("a", "position", 1).sender("s");
    texts.forEach(text -> builder.append("a", text.getBytes(UTF_8), Map.of("name", "value")));
    scenario.commit(connectClient(Compression.ZSTD), builder);

    follows.forEach(follow -> follow.awaitTexts(scenario, texts));
    List<StreamRecord> records = cluster.waitFor(reader.readAll(List.of("a"), Position.earliest()));
    assertThat(Scenario.getTexts(records)).isEqualTo(texts);
    assertThat(records)
        .allMatch(record -> record.getDataLength() == record.getData().length)
        .allMatch(record -> record.getSender().equals("s"))
        .allMatch(record -> record.getHeaders().equals(Map.of("name", "value")));
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void headersOnlyFollowGetsTheUncompressedLength(Compression compression) {
    scenario.commit(connectClient(Compression.ZSTD), Scenario.appendToAll("x".repeat(999), "a"));
    FollowEvents events = new FollowEvents();
    connectClient(compression)
        .follow("a", FollowOptions.from(Position.earliest()).withHeadersOnly(), events);

    events.awaitTexts(scenario, List.of(""));
    assertThat(events.lastRecord.getDataLength()).isEqualTo(999);
  }

  @ParameterizedTest
  @CsvSource({"ZSTD, NONE, false", "NONE, ZSTD, false", "ZSTD, NONE, true", "NONE, ZSTD, true"})
  void keyMatchesWhateverTheCompression(Compression first, Compression second, boolean hasCursor) {
    String text = "x".repeat(70_000);
    scenario.commit(connectClient(first), createKeyed(text, hasCursor));
    TandemClient client = connectClient(second);

    assertThat(scenario.commit(client, createKeyed(text, hasCursor)).isDuplicate()).isTrue();
    Transaction other = createKeyed(text.substring(1) + "y", hasCursor).build();
    assertThat(scenario.awaitError(client.commit(other)).getCode())
        .isEqualTo(ErrorCode.KEY_MISMATCH);
  }

  @Test
  void positionResumesInAClientWithOtherCompression() {
    TandemClient writer = connectClient(Compression.ZSTD);
    scenario.commit(writer, Scenario.appendToAll("x".repeat(999), "a").append("a", "next"));
    StreamRecord record =
        cluster
            .waitFor(connectClient(Compression.NONE).readAll(List.of("a"), Position.earliest()))
            .getFirst();

    FollowEvents.followStream(writer, "a", record.getNextPosition())
        .awaitTexts(scenario, List.of("next"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void invalidOrOversizedFrameWritesNothing(String key) {
    byte[] valid = compressZeros(1000);
    byte[] damaged = valid.clone();
    damaged[damaged.length - 1] ^= 1;
    byte[] largest = compressZeros(MAX_BYTES);
    List<String> streams = List.of("a", "b");
    List<CompressedCommit> commits =
        List.of(
            new CompressedCommit(1, key, streams, damaged, 1, 1000),
            new CompressedCommit(2, key, streams, largest, 1, 1000),
            new CompressedCommit(3, key, streams, new byte[0], 1, 1000),
            new CompressedCommit(4, key, streams, valid, 1, 0),
            new CompressedCommit(5, key, streams, valid, 2, 1000),
            new CompressedCommit(6, key, streams, largest, 1, MAX_BYTES + 1),
            new CompressedCommit(7, key, List.of("a", "b", "c", "d", "e"), largest, 1, MAX_BYTES));
    RawClient client = new RawClient(scenario, gateway);
    for (CompressedCommit commit : commits) {
      client.sendCommit(commit);
      assertThat(client.awaitResult(commit.toCommit()).status()).isEqualTo(CommitStatus.REFUSED);
    }

    assertThat(client.getErrors())
        .extracting(ErrorDetail::code)
        .containsExactly(
            ErrorCode.INVALID_REQUEST,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.UNSUPPORTED_VERSION,
            ErrorCode.LIMIT_EXCEEDED,
            ErrorCode.LIMIT_EXCEEDED);
    CompressedCommit accepted = new CompressedCommit(8, key, streams, valid, 1, 1000);
    client.sendCommit(accepted);
    assertThat(client.awaitResult(accepted.toCommit()))
        .isEqualTo(RawClient.Result.ofCommitted(0L, 0L));
  }

  @Test
  void connectionIsClosedAfterTooMuchInvalidData() {
    byte[] damaged = compressZeros(MAX_BYTES);
    damaged[damaged.length - 1] ^= 1;
    RawClient client = new RawClient(scenario, gateway);
    for (int sequence = 1; sequence <= 20; sequence++) {
      client.sendCommit(new CompressedCommit(sequence, "", List.of("a"), damaged, 1, MAX_BYTES));
    }
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(client.getErrors()).hasSize(5);
    assertThat(client.getErrors().getLast().code()).isEqualTo(ErrorCode.MALFORMED_FRAME);
  }

  @Test
  void gatewayAdmitsByUncompressedSize() {
    byte[] frame = compressZeros(MAX_BYTES);
    scenario.listOtherNodes(gateway).forEach(node -> scenario.holdMessages(node, gateway));
    RawClient client = new RawClient(scenario, gateway);
    for (int sequence = 1; sequence <= 20; sequence++) {
      client.sendCommit(new CompressedCommit(sequence, "", List.of("a"), frame, 1, MAX_BYTES));
    }
    scenario.runFor(Scenario.STEP_NANOS / 10);

    assertThat(client.getErrors())
        .hasSize(19)
        .allMatch(error -> error.code() == ErrorCode.OVERLOADED);
  }

  @Test
  void clientChargesItsWindowByUncompressedSize() {
    TandemClient client = connectClient(Compression.ZSTD);
    commitLargestRecords(client, 12);

    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.REFUSALS)).isZero();
  }

  @Test
  void stalledClientWithoutZstdHoldsBoundedGatewayMemory() {
    commitLargestRecords(connectClient(Compression.ZSTD), 12);
    startStalledFollower("a");
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(scenario.network.getUnsentBytes(gateway.getHost()))
        .isBetween(MAX_BYTES / 2L, 3L * MAX_BYTES);
    FollowEvents events =
        FollowEvents.followStream(connectClient(Compression.NONE), "a", Position.earliest());
    cluster.waitUntil("all records", () -> events.texts.size() == 12);
    assertThat(events.texts.stream().allMatch(LARGEST_TEXT::equals)).isTrue();
  }

  @Test
  void recordIsNotFetchedAgainWhileItsDataExceedsTheOutputBudget() {
    String stream = scenario.findStream(cluster.getNode(1), "s");
    scenario.commit(connectClient(Compression.ZSTD), Scenario.appendToAll(LARGEST_TEXT, stream));
    long[] frameCount = {0};
    for (int i = 0; i < 4; i++) {
      startStalledFollower(stream);
    }
    scenario.runFor(Scenario.STEP_NANOS);
    scenario.network.setFrameObserver((_, _, _, _) -> frameCount[0]++);
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(frameCount[0]).isLessThan(50);
  }

  @Test
  void retentionCountsStoredBytes() {
    TandemClient client = connectClient(Compression.ZSTD);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_stream_bytes\":20000}"));
    String text = "x".repeat(15_000);
    scenario.commit(client, Scenario.appendToAll(text, "compressed", "compressed"));
    scenario.commit(connectClient(Compression.NONE), Scenario.appendToAll(text, "raw", "raw"));
    scenario.runFor(30 * SECOND);

    assertThat(cluster.waitFor(client.stat("raw")).firstOffset()).isEqualTo(1);
    assertThat(cluster.waitFor(client.stat("compressed")).firstOffset()).isZero();
  }

  /** Starts a client without zstd that grants unlimited credit, and never reads. */
  private void startStalledFollower(String stream) {
    RawClient stalled = new RawClient(scenario, gateway);
    stalled.stopReading();
    stalled.sendFrame(FrameType.DELIVERY_CREDIT, body -> Wire.writeVarint(body, Integer.MAX_VALUE));
    stalled.sendFrame(
        FrameType.FOLLOW_OPEN,
        body -> {
          Wire.writeString(body.writeByte(0), stream);
          Wire.writeVarint(body.writeZero(4), Integer.MAX_VALUE);
          Wire.writeVarint(body, Integer.MAX_VALUE);
        });
  }

  private void commitLargestRecords(TandemClient client, int count) {
    List<CompletableFuture<CommitResult>> commits =
        IntStream.range(0, count)
            .mapToObj(_ -> client.commit(Scenario.appendToAll(LARGEST_TEXT, "a").build()))
            .toList();
    commits.forEach(cluster::waitFor);
  }

  /** With a cursor, the digest has the streams in another order than the frame. */
  private static Transaction.Builder createKeyed(String text, boolean hasCursor) {
    Transaction.Builder builder =
        Scenario.appendToAll(text, "b", "a")
            .append("b", "short")
            .append("b", text)
            .idempotencyKey("k");
    return hasCursor ? builder.setCursor("a", "position", 1) : builder;
  }

  private TandemClient connectClient(Compression compression) {
    TandemClient client =
        cluster
            .addClient(
                builder ->
                    builder.servers(gateway.getAddress()).pinGateway(true).compression(compression))
            .client();
    cluster.waitFor(client.whenConnected());
    return client;
  }
}
