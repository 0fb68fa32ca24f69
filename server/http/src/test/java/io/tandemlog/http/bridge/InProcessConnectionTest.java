package io.tandemlog.http.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The backpressure between a follow's client and its gateway. */
class InProcessConnectionTest {
  private final EmbeddedChannel scheduler = new EmbeddedChannel();
  private final Quota quota = new Quota("records", 1);
  private final Endpoint client = new Endpoint();
  private final Endpoint gateway = new Endpoint();

  @BeforeEach
  void connect() {
    BridgeLoop loop = new BridgeLoop(scheduler.eventLoop(), _ -> {});
    InProcessConnection.connect(loop, client, quota, loop, () -> gateway);
    runTasks();
  }

  @Test
  void stalledClientGetsOnlyTheLastFrameOfAClosedConnection() {
    client.connection.setReading(false);
    gateway.writeFrames(10, FrameType.RECORD);
    gateway.writeFrames(10, FrameType.RECORD, FrameType.CONNECTION_ERROR);
    gateway.connection.close();
    runTasks();
    assertThat(client.frameTypes).containsExactly(FrameType.CONNECTION_ERROR);
  }

  @Test
  void stalledClientGrantsNoCredit() {
    client.connection.setReading(false);
    client.writeFrames(1, FrameType.DELIVERY_CREDIT, FrameType.PING);
    runTasks();
    assertThat(gateway.frameTypes).containsExactly(FrameType.PING);

    client.connection.setReading(true);
    runTasks();
    assertThat(gateway.frameTypes).containsExactly(FrameType.PING, FrameType.DELIVERY_CREDIT);
  }

  @Test
  void onlyLargeRecordsWaitForTheQuota() {
    quota.forceAcquire(1);
    gateway.writeFrames(40_000, FrameType.RECORD, FrameType.RECORD, FrameType.RECORD);
    gateway.writeFrames(100_000, FrameType.RECORD);
    runTasks();
    assertThat(client.frameTypes).hasSize(3);

    quota.release(1);
    runTasks();
    assertThat(client.frameTypes).hasSize(4);
    assertThat(quota.getUsedAmount()).isZero();
  }

  @Test
  void largeRecordIsChargedAtItsLargestEncodingBeforeItIsPassedOn() {
    gateway.writeFrames(100_000, FrameType.RECORD);
    runTasks();

    assertThat(client.usedQuotaAtLastFrame).isGreaterThanOrEqualTo(600_000);
    assertThat(quota.getUsedAmount()).isZero();
  }

  private void runTasks() {
    for (int step = 0; step < 10; step++) {
      scheduler.advanceTimeBy(1, TimeUnit.SECONDS);
      scheduler.runPendingTasks();
    }
  }

  private final class Endpoint implements ConnectionHandler {
    final List<Integer> frameTypes = new ArrayList<>();
    Connection connection;
    long usedQuotaAtLastFrame;

    void writeFrames(int bodyBytes, int... types) {
      ByteBuf buffer = Unpooled.buffer();
      for (int type : types) {
        int startIndex = Wire.beginFrame(buffer, type);
        Wire.endFrame(buffer.writeZero(bodyBytes), startIndex);
      }
      connection.write(buffer);
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      connection.setMaxFrameBytes(1 << 20);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      frameTypes.add(frameType);
      usedQuotaAtLastFrame = quota.getUsedAmount();
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError(description);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
