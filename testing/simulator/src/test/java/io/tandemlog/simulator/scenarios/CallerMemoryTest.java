package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Floods a cluster that cannot answer with each frame that a client can send. The objects that a
 * node then holds must be charged to its memory pool, and its buffers must stay within their limit.
 */
class CallerMemoryTest {
  private static final int CONNECTION_COUNT = 8;
  private static final int FRAMES_PER_CONNECTION = 1000;

  /**
   * The pool does not show the use of the budgets' guarantees, or a gateway's commits, which have
   * their own limit. This is 130 bytes for each frame of a flood.
   */
  private static final long MAX_UNCHARGED_BYTES = 1 << 20;

  private static final long MAX_BUFFER_BYTES = 4 << 20;

  private static final Set<String> SERVER_FRAMES =
      Set.of(
          "WELCOME",
          "CONNECTION_ERROR",
          "PONG",
          "GOAWAY",
          "MOVE",
          "TIMESTAMP",
          "ADDRESSES",
          "COMMIT_RESULT",
          "COMMIT_WINDOW",
          "FOLLOW_OPENED",
          "RECORD",
          "FOLLOW_CAUGHT_UP",
          "FOLLOW_ENDED",
          "FOLLOW_CLOSED",
          "WATCH_NAMES",
          "WATCH_ENDED",
          "RESPONSE");

  /** These create nothing, or only change what an earlier frame has created. */
  private static final Set<String> FRAMES_WITHOUT_STATE =
      Set.of(
          "HELLO",
          "PING",
          "FINISHED",
          "FOLLOW_CREDIT",
          "FOLLOW_CLOSE",
          "DELIVERY_CREDIT",
          "WATCH_CLOSE");

  enum Flood {
    COMMIT(
        (body, id, name, nowMicros) ->
            RawClient.Commit.of(id, "", name, name.replace('-', '+'))
                .withKey(name)
                .writeBody(body, nowMicros)),
    FOLLOW_OPEN(
        (body, id, name, _) -> writeIdAndName(body, id, name).writeZero(4).writeShort(0x0101)),
    WATCH_OPEN((body, id, name, _) -> writeIdAndName(body, id, name)),
    STAT(
        (body, id, name, _) -> {
          Wire.writeVarint(body, id);
          Wire.writeString(body.writeBoolean(id % 2 == 0).writeByte(2), name);
          Wire.writeString(body, name.replace('-', '+'));
        }),
    LIST_STREAMS((body, id, name, _) -> writeIdAndName(body, id, name).writeByte(0).writeByte(100)),
    TRIM((body, id, name, _) -> writeIdAndName(body, id, name).writeByte(0).writeLong(0)),
    DELETE((body, id, name, _) -> writeIdAndName(body, id, name).writeLong(0)),
    EXPLAIN((body, id, name, _) -> writeIdAndName(body, id, name)),
    ADMIN(
        (body, id, name, _) ->
            Wire.writeString(
                writeIdAndName(body, id, "retention"),
                "{\"prefix\":\"%s\",\"max_age_s\":1}".formatted(name))),
    BACKUP(
        (body, id, name, _) -> {
          Wire.writeVarint(body, id);
          Wire.writeString(body.writeZero(2), name.repeat(8));
        });

    @SuppressWarnings("ImmutableEnumChecker")
    private final BodyWriter writer;

    Flood(BodyWriter writer) {
      this.writer = writer;
    }
  }

  private interface BodyWriter {
    void writeBody(ByteBuf body, long id, String name, long nowMicros);
  }

  enum Fault {
    BLOCKED_STORE,
    SILENT_LEADER
  }

  @Test
  void everyFrameOfAClientHasAFlood() {
    assertThat(FrameType.class.getFields())
        .extracting(Field::getName)
        .filteredOn(name -> !SERVER_FRAMES.contains(name) && !FRAMES_WITHOUT_STATE.contains(name))
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Flood.values()).map(Enum::name).toList());
  }

  @Test
  void largeCommandIsRefusedBeforeItIsParsed() {
    Scenario scenario = Scenario.startCluster(1, 1);
    String arguments = "{\"a\":[" + "\"a\",".repeat(70_000) + "\"a\"]}";

    assertThat(scenario.awaitError(scenario.connectClient().admin("status", arguments)).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  static Stream<Arguments> listCases() {
    return Arrays.stream(Flood.values())
        .flatMap(flood -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(flood, fault)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void heapOfAFloodIsCharged(Flood flood, Fault fault) throws Exception {
    Scenario scenario = startWithStoredStream();
    SimulatedNode leader = scenario.cluster.findLeader(0);
    SimulatedNode gateway = scenario.listOtherNodes(leader).getFirst();
    List<SimulatedNode> nodes = List.of(leader, gateway);
    List<Long> initialBytes = nodes.stream().map(CallerMemoryTest::measureUnchargedBytes).toList();
    List<RawClient> clients =
        IntStream.range(0, CONNECTION_COUNT)
            .mapToObj(_ -> new RawClient(scenario, gateway))
            .toList();
    switch (fault) {
      case BLOCKED_STORE -> nodes.forEach(node -> node.getProcess().setWorkersBlocked(true));
      case SILENT_LEADER -> scenario.holdMessages(leader, gateway);
    }

    for (int index = 0; index < clients.size(); index++) {
      clients.get(index).sendBytes(encodeFlood(flood, index, gateway.getHost().getWallMicros()));
    }
    scenario.runFor(Scenario.STEP_NANOS);

    for (int index = 0; index < nodes.size(); index++) {
      SimulatedNode node = nodes.get(index);
      assertThat(measureUnchargedBytes(node) - initialBytes.get(index))
          .as("the uncharged heap of the %s", node.equals(leader) ? "leader" : "gateway")
          .isLessThan(MAX_UNCHARGED_BYTES);
      assertThat(node.getProcess().getAllocator().getLiveBytes()).isLessThan(MAX_BUFFER_BYTES);
    }
    assertThat(clients.getFirst().getReceivedFrameTypes())
        .doesNotContain(FrameType.CONNECTION_ERROR);
  }

  /** A stored stream makes each other name need a read of the store. */
  private static Scenario startWithStoredStream() {
    Scenario scenario =
        Scenario.startUnreplicated(ClusterSettings.createDefault(3, 1).withLoopCount(1));
    scenario.commit(scenario.connectClient(), appendToAll("text", "stream"));
    scenario.cluster.waitUntilQuiescent();
    scenario.checkpointNodes();
    scenario.restartNode(scenario.cluster.findLeader(0));
    scenario.cluster.waitUntilQuiescent();
    return scenario;
  }

  private static long measureUnchargedBytes(SimulatedNode node) {
    return RetainedHeap.measureBytes(node) - node.getNode().getMemoryPool().getUsedBytes();
  }

  private static ByteBuf encodeFlood(Flood flood, int connectionIndex, long nowMicros)
      throws ReflectiveOperationException {
    int frameType = FrameType.class.getField(flood.name()).getInt(null);
    ByteBuf frames = Unpooled.buffer();
    for (int id = 1; id <= FRAMES_PER_CONNECTION; id++) {
      String name = connectionIndex + "/" + id;
      int startIndex = Wire.beginFrame(frames, frameType);
      flood.writer.writeBody(
          frames, id, name + "-".repeat(Limits.MAX_NAME_BYTES - name.length()), nowMicros);
      Wire.endFrame(frames, startIndex);
    }
    return frames;
  }

  private static ByteBuf writeIdAndName(ByteBuf body, long id, String name) {
    Wire.writeVarint(body, id);
    Wire.writeString(body, name);
    return body;
  }
}
