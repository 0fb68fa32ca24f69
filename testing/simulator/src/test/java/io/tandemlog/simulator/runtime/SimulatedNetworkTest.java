package io.tandemlog.simulator.runtime;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final int FRAME_COUNT = 300;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new NetworkSettings(100_000, 1 << 24, 8192, 4096, 40));
  private final SimulatedHost clientHost = network.addHost("client");
  private final SimulatedHost serverHost = network.addHost("server");
  private final SimulatedProcess clientProcess = clientHost.startProcess(1);
  private final SimulatedProcess serverProcess = serverHost.startProcess(2);
  private final RecordingHandler client = new RecordingHandler();
  private final RecordingHandler server = new RecordingHandler();

  @Test
  void framesArriveInOrderAndBuffersAreReleased() {
    connect();
    sendFrames();
    scheduler.runFor(SECOND);
    assertThat(server.values).isEqualTo(IntStream.range(0, FRAME_COUNT).boxed().toList());
    assertThat(clientProcess.getAllocator().getLiveBufferCount()).isZero();
    assertThat(serverProcess.getAllocator().getLiveBufferCount()).isZero();
  }

  @Test
  void receiverThatStopsReadingBlocksTheSender() {
    connect();
    server.connection.setReading(false);
    sendFrames();
    scheduler.runFor(SECOND);
    assertThat(client.connection.isWritable()).isFalse();
    server.connection.setReading(true);
    scheduler.runFor(SECOND);
    assertThat(client.writableCount).isOne();
    assertThat(server.values).hasSize(FRAME_COUNT);
  }

  @Test
  void cutLinkIsSilentAndLosesNothing() {
    connect();
    network.cutOneWay(clientHost, serverHost);
    sendFrames();
    scheduler.runFor(SECOND);
    assertThat(server.values).isEmpty();
    network.heal();
    scheduler.runFor(SECOND);
    assertThat(server.values).hasSize(FRAME_COUNT).isSorted();
    assertThat(client.closeCount).isZero();
  }

  @Test
  void resetLosesDataInFlightAndClosesBothEnds() {
    connect();
    sendFrames();
    scheduler.runUntil(() -> !server.values.isEmpty(), SECOND);
    network.resetConnections(clientHost, serverHost);
    scheduler.runFor(SECOND);
    assertThat(server.values).hasSizeLessThan(FRAME_COUNT);
    assertThat(List.of(client.closeCount, server.closeCount)).containsExactly(1, 1);
  }

  @Test
  void crashClosesThePeerAndRefusesNewConnections() {
    connect();
    serverProcess.crash();
    scheduler.runFor(SECOND);
    assertThat(client.closeCount).isOne();
    clientProcess.getLoop(0).connect("server:1", client);
    scheduler.runFor(SECOND);
    assertThat(client.closeCount).isEqualTo(2);
  }

  @Test
  void powerLossIsSilentUntilTheHostReturns() {
    connect();
    serverProcess.powerOff();
    sendFrames();
    scheduler.runFor(10 * SECOND);
    assertThat(client.closeCount).isZero();
    serverHost.startProcess(1);
    scheduler.runFor(SECOND);
    assertThat(client.closeCount).isOne();
  }

  private void connect() {
    serverProcess.listen(1, _ -> server);
    clientProcess.getLoop(0).connect("server:1", client);
    scheduler.runFor(SECOND);
  }

  private void sendFrames() {
    for (int i = 0; i < FRAME_COUNT; i++) {
      ByteBuf output = clientProcess.getAllocator().buffer();
      int startIndex = Wire.beginFrame(output, 7);
      output.writeInt(i).writeZero(i);
      Wire.endFrame(output, startIndex);
      client.connection.write(output);
    }
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final List<Integer> values = new ArrayList<>();
    Connection connection;
    int writableCount;
    int closeCount;

    @Override
    public void onOpen(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      values.add(body.readInt());
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError(description);
    }

    @Override
    public void onWritable() {
      writableCount++;
    }

    @Override
    public void onClosed(String reason) {
      closeCount++;
    }
  }
}
