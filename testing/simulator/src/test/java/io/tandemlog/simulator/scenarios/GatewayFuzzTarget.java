package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.List;

/**
 * A Jazzer target for a client's frames. The input is a series of {@code type:u8 length:u8 body}.
 * Type 0 waits and type 1 reconnects. No node may stop or leak a buffer or a transaction, and
 * another client must keep its connection, its follow and its ability to commit to the same
 * streams.
 */
public final class GatewayFuzzTarget {
  static final int WAIT = 0;
  static final int RECONNECT = 1;
  static final List<String> STREAMS = List.of("a", "b", "c", "d", "e", "f");

  private static final int MAX_INPUT_BYTES = 4096;

  private GatewayFuzzTarget() {}

  public static void fuzzerTestOneInput(byte[] input) {
    runInput(input);
  }

  /** Returns how many records the input has committed to {@link #STREAMS}. */
  static long runInput(byte[] input) {
    Scenario scenario = Scenario.startUnreplicated(1, 4);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode node = cluster.getNode(0);
    TandemClient otherClient = scenario.connectClient();
    List<FollowEvents> follows =
        STREAMS.stream()
            .map(stream -> FollowEvents.followStream(otherClient, stream, Position.offset(0)))
            .toList();
    sendFrames(scenario, Unpooled.wrappedBuffer(input, 0, Math.min(input.length, MAX_INPUT_BYTES)));

    long recordCount = 0;
    for (int i = 0; i < STREAMS.size(); i++) {
      FollowEvents events = follows.get(i);
      // A valid delete, close or trim is allowed to end a follow.
      StreamState state = cluster.waitFor(otherClient.stat(STREAMS.get(i)));
      if (!state.isDeleted() && !state.isClosed()) {
        long offset =
            scenario
                .commit(otherClient, Scenario.appendToAll("probe", STREAMS.get(i)))
                .getOffset(0);
        cluster.waitUntil("the probe", () -> events.texts.size() > offset || events.error != null);
        assertThat(events.error == null || events.error.getCode() == ErrorCode.OFFSET_TRIMMED)
            .as("%s", events.error)
            .isTrue();
        recordCount += offset;
      }
    }
    assertThat(otherClient.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS)).isZero();
    otherClient.close();
    cluster.waitUntilQuiescent();
    cluster.waitUntil(
        "the release of all buffers",
        () -> node.getProcess().getAllocator().getLiveBufferCount() == 0);
    return recordCount;
  }

  private static void sendFrames(Scenario scenario, ByteBuf input) {
    SimulatedNode node = scenario.cluster.getNode(0);
    RawClient client = new RawClient(scenario, node);
    while (input.isReadable(2)) {
      int frameType = input.readUnsignedByte();
      int length = input.readUnsignedByte();
      switch (frameType) {
        case WAIT -> scenario.runFor(20 * Scheduler.MICROSECOND * length * length);
        case RECONNECT -> client.connectTo(node);
        default ->
            client.sendFrame(
                frameType,
                output -> output.writeBytes(input, Math.min(length, input.readableBytes())));
      }
    }
    scenario.runFor(Scenario.STEP_NANOS);
    client.crash();
  }
}
