package io.tandemlog.simulator.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.simulator.session.SessionCluster.TestNode;

/**
 * A Jazzer target for frame splitting, the handshake and session decoding. The input is sent to a
 * simulated node, after a valid peer handshake if its first byte is odd. The node must neither
 * stop, nor leak a buffer, nor disturb its session with another node.
 */
public final class SessionFuzzTarget {
  private SessionFuzzTarget() {}

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length == 0) {
      return;
    }
    SessionCluster cluster = new SessionCluster(input[0], 3);
    TestNode receiver = cluster.startNode(1, 2);
    TestNode otherPeer = cluster.startNode(2, 1);
    receiver.isPayloadChecked = false;
    receiver.send(2, Lane.COMMIT, 10);
    NodeLoop loop = cluster.hosts.get(2).startProcess(1).getLoop(0);
    RawSender sender = new RawSender(input);
    loop.execute(() -> loop.connect("host1:7400", sender));
    cluster.runForMillis(200);
    loop.execute(() -> sender.connection.close());
    receiver.send(2, Lane.COMMIT, 10);
    cluster.runForMillis(5000);

    assertThat(otherPeer.messages).hasSize(2);
    assertThat(otherPeer.getLastResetIndex(0, 1)).isZero();
    assertThat(receiver.process.getAllocator().getLiveBufferCount()).as("leaked buffers").isZero();
  }

  private static final class RawSender implements ConnectionHandler {
    private final byte[] input;
    private Connection connection;
    private boolean isSent;

    RawSender(byte[] input) {
      this.input = input;
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      if ((input[0] & 1) == 0) {
        sendInput();
        return;
      }
      ByteBuf identity =
          Unpooled.buffer()
              .writeByte(3)
              .writeByte(1)
              .writeLong(1)
              .writeByte(1)
              .writeByte(0)
              .writeByte(0);
      Wire.writeString(identity, "host3:7400");
      identity.writeByte(3).writeLong(3).writeLong(1).writeLong(0).writeLong(0).writeBoolean(false);
      ByteBuf frame = Unpooled.buffer();
      Hello.ofPeer(SessionCluster.CLUSTER_ID, "", ByteBufUtil.getBytes(identity)).writeFrame(frame);
      connection.write(frame);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      sendInput();
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError(description);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}

    private void sendInput() {
      if (!isSent) {
        isSent = true;
        connection.write(Unpooled.wrappedBuffer(input, 1, input.length - 1));
      }
    }
  }
}
