package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many clients make a node hold buffers. No node may exceed five times the budget. */
class ClientBufferTest {
  private static final int CLIENT_COUNT = 100;
  private static final int LARGE_RECORD_BYTES = 600_000;

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode gateway = cluster.getNode(0);
  private final TandemClient healthyClient = scenario.connectClient(gateway);
  private long peakBytes;

  ClientBufferTest() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().setTaskListener(() -> recordPeakBytes(node));
    }
  }

  @AfterEach
  void checkPeakBytes() {
    assertThat(peakBytes).isLessThan(5 * cluster.getSettings().data().clientBufferBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readerOfLargeRecordsFinishesBesideStalledFollowers(int leaderIndex) {
    String stream = scenario.findStream(cluster.getNode(leaderIndex), "large");
    IntStream.range(0, 4).forEach(_ -> appendLargeRecord(stream));
    followWithoutReading(stream);

    List<Long> offsets = followOffsets(stream);

    cluster.waitUntil("all records", () -> offsets.size() == 4);
    assertThat(offsets).containsExactly(0L, 1L, 2L, 3L);
    assertThat(scenario.getCount("connection.evicted.output_stalled")).isPositive();
  }

  @Test
  void knownReaderDoesNotWaitBehindEveryStalledFollower() {
    String stream = scenario.findStream(gateway, "large");
    IntStream.range(0, 4).forEach(_ -> appendLargeRecord(stream));
    List<Long> firstOffsets = followOffsets(stream);
    cluster.waitUntil("the first pass", () -> firstOffsets.size() == 4);
    followWithoutReading(stream);

    List<Long> secondOffsets = followOffsets(stream);
    scenario.runFor(8 * SECOND);

    assertThat(secondOffsets).hasSize(4);
    assertThat(scenario.getCount("connection.evicted.output_stalled")).isLessThan(CLIENT_COUNT);
  }

  @Test
  void incompleteHellosAreBounded() {
    EventLoop loop = scenario.network.addHost("hellos").startProcess(1).getLoop(0);
    for (int i = 0; i < 600; i++) {
      loop.execute(() -> loop.connect(gateway.getAddress(), new IncompleteHello()));
    }
    scenario.runFor(SECOND);

    assertThat(scenario.getCount("connection.refused")).isPositive();
    assertThat(scenario.connectClient(gateway).getGatewayAddress()).isEqualTo(gateway.getAddress());
  }

  @Test
  void smallRecordsFlowWhileStalledFollowersHoldTheBudget() {
    String stream = scenario.findStream(gateway, "large");
    List<Long> offsets = followOffsets("small");
    followWithoutReading(stream);
    appendLargeRecord(stream);
    scenario.runFor(100 * MILLISECOND);

    scenario.commit(healthyClient, appendToAll("text", "small"));
    scenario.runFor(10 * MILLISECOND);

    assertThat(offsets).containsExactly(0L);
    assertThat(scenario.getCount("connection.evicted.output_stalled")).isZero();
  }

  @Test
  void largeLiveRecordReachesEveryFollowWithoutAnEviction() {
    String stream = scenario.findStream(cluster.getNode(1), "large");
    List<List<Long>> offsetsByFollow =
        IntStream.range(0, CLIENT_COUNT).mapToObj(_ -> followOffsets(stream)).toList();
    scenario.runFor(Scenario.STEP_NANOS);

    appendLargeRecord(stream);

    cluster.waitUntil("all follows", () -> offsetsByFollow.stream().noneMatch(List::isEmpty));
    assertThat(offsetsByFollow).containsOnly(List.of(0L));
    assertThat(cluster.getCounts().keySet()).noneMatch(name -> name.contains("evicted"));
  }

  @ParameterizedTest
  @ValueSource(ints = {60_000, 1_000_000})
  void largeCommitFinishesBesideIncompleteFrames(int frameBytes) {
    int clientCount = (36 << 20) / frameBytes;
    for (RawClient client : connectRawClients(clientCount)) {
      client.sendBytes(Unpooled.buffer().writeInt(frameBytes).writeZero(frameBytes - 1));
    }
    scenario.runFor(Scenario.STEP_NANOS);

    appendLargeRecord("large");

    assertThat(cluster.getCounts().keySet()).anyMatch(name -> name.contains("evicted.input"));
  }

  @Test
  void concurrentLargeCommitsAllFinish() {
    List<TandemClient> clients =
        IntStream.range(0, CLIENT_COUNT).mapToObj(_ -> scenario.connectClient(gateway)).toList();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (TandemClient client : clients) {
      Transaction.Builder builder = Transaction.builder().append("large", new byte[350_000]);
      commits.add(client.commit(builder.build()));
    }

    commits.forEach(cluster::waitFor);

    assertThat(cluster.waitFor(healthyClient.stat("large")).nextOffset()).isEqualTo(CLIENT_COUNT);
  }

  @Test
  void unreadResponsesAreBounded() {
    Transaction.Builder builder = appendToAll("text", "cursors");
    IntStream.range(0, 100).forEach(i -> builder.setCursor("cursors", "c".repeat(200) + i, 0));
    scenario.commit(healthyClient, builder);
    List<String> streams = Collections.nCopies(40, "cursors");

    for (RawClient client : connectRawClients(CLIENT_COUNT)) {
      client.stopReading();
      client.sendFrame(FrameType.STAT, body -> writeStat(body, streams));
      scenario.runFor(5 * MILLISECOND);
    }
    scenario.runFor(2 * SECOND);

    assertThat(cluster.waitFor(healthyClient.stat(streams))).hasSize(streams.size());
  }

  private static void writeStat(ByteBuf body, List<String> streams) {
    Wire.writeVarint(body.writeByte(1).writeBoolean(false), streams.size());
    streams.forEach(stream -> Wire.writeString(body, stream));
  }

  private void recordPeakBytes(SimulatedNode node) {
    long liveBytes = node.getProcess().getAllocator().getLiveBytes();
    peakBytes = Math.max(peakBytes, liveBytes + scenario.network.getUnsentBytes(node.getHost()));
  }

  private void appendLargeRecord(String stream) {
    scenario.commit(
        healthyClient, Transaction.builder().append(stream, new byte[LARGE_RECORD_BYTES]));
  }

  private List<Long> followOffsets(String stream) {
    List<Long> offsets = new ArrayList<>();
    healthyClient.follow(stream, 0, record -> offsets.add(record.getOffset()));
    return offsets;
  }

  private List<RawClient> connectRawClients(int clientCount) {
    return IntStream.range(0, clientCount).mapToObj(_ -> new RawClient(scenario, gateway)).toList();
  }

  private void followWithoutReading(String stream) {
    List<TandemClient> clients =
        IntStream.range(0, CLIENT_COUNT).mapToObj(_ -> scenario.connectClient(gateway)).toList();
    for (TandemClient client : clients) {
      client.setReading(false);
      client.follow(stream, 0, _ -> {});
    }
    scenario.runFor(Scenario.STEP_NANOS);
  }

  private static final class IncompleteHello implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      connection.write(Unpooled.buffer().writeInt(60_000).writeZero(59_999));
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {}

    @Override
    public void onMalformedFrame(String description) {}

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
