package io.tandemlog.simulator.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Clients that a node must refuse or evict. The workload's history shows that they harm no other.
 */
final class FaultyClients {
  /** The largest frame that a gateway buffers without a reservation. */
  private static final int UNRESERVED_FRAME_BYTES = 64 << 10;

  /** The responses to this many bytes of PING frames are more than one connection may queue. */
  private static final int PING_BYTES = 512 << 10;

  private static final int WRITE_BYTES = 16 << 10;

  private final SimulatedCluster cluster;

  private final RandomGenerator random;
  private final TransientFaults transientFaults;
  private int hostCount;

  /** These cost as much as a whole seed. */
  private boolean hasSentUnreadRequests;

  FaultyClients(SimulatedCluster cluster, RandomGenerator random, TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
  }

  /** Fails the seed if a node serves a client with a wrong secret. */
  void connectWithWrongSecret() {
    if (cluster.getSecret().isEmpty()) {
      return;
    }
    String secret = random.nextBoolean() ? "" : cluster.getSecret() + "x";
    TandemClient client = cluster.addClient(builder -> builder.token(secret)).client();
    var status = client.admin("status", "{}");
    transientFaults.scheduleRepair(
        "client with a wrong secret",
        () -> {
          if (status.isDone() && !status.isCompletedExceptionally()) {
            throw new AssertionError("the secret \"" + secret + "\" got " + status.resultNow());
          }
          client.close();
        });
  }

  /** Leaves frames unfinished: either a few of the largest size, or many small ones. */
  void sendPartialFrames(SimulatedNode node) {
    boolean isLarge = random.nextBoolean();
    int length = isLarge ? Limits.MAX_TRANSACTION_BYTES : UNRESERVED_FRAME_BYTES;
    ByteBuf frame = Unpooled.buffer().writeInt(length).writeByte(FrameType.COMMIT);
    frame.writeZero(UNRESERVED_FRAME_BYTES - 2);
    openConnections("partial frames", node, isLarge ? 2 : 24, frame);
  }

  void sendRequestsWithoutReading(SimulatedNode node) {
    if (!hasSentUnreadRequests) {
      hasSentUnreadRequests = true;
      ByteBuf frames = Unpooled.buffer();
      while (frames.readableBytes() < PING_BYTES) {
        Wire.endFrame(frames, Wire.beginFrame(frames, FrameType.PING));
      }
      openConnections("unread responses", node, 12, frames);
    }
  }

  /** Each connection sends {@code bytes} after its handshake, and reads nothing more. */
  private void openConnections(
      String description, SimulatedNode node, int countPerLoop, ByteBuf bytes) {
    SimulatedProcess process = cluster.getNetwork().addHost("faulty" + hostCount++).startProcess(1);
    for (int i = 0; i < countPerLoop * cluster.getSettings().loopCount(); i++) {
      process.getLoop(0).connect(node.getAddress(), new Sender(bytes));
    }
    transientFaults.scheduleRepair(description + " at " + node, process::crash);
  }

  private final class Sender implements ConnectionHandler {
    private final ByteBuf bytes;
    private @Nullable Connection connection;

    Sender(ByteBuf bytes) {
      this.bytes = bytes;
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      byte[] identity = new byte[ClientIds.IDENTITY_BYTES];
      random.nextBytes(identity);
      ByteBuf hello = Unpooled.buffer();
      Hello.ofClient(0, cluster.getSecret(), identity).writeFrame(hello);
      opened.write(hello);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      if (frameType == FrameType.WELCOME && connection != null) {
        connection.setReading(false);
        for (int index = 0; index < bytes.writerIndex(); index += WRITE_BYTES) {
          connection.write(
              bytes.retainedSlice(index, Math.min(WRITE_BYTES, bytes.writerIndex() - index)));
        }
      }
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new IllegalStateException("a node sent a malformed frame: " + description);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
