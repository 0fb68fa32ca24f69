package io.tandemlog.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;

/** Refuses one connection, as a node with client protocol 1 does. */
final class FakeOlderNode implements ConnectionHandler {
  static final String REFUSAL = "protocol versions 2 to 2 do not include version 1";

  private final NodeLoop loop;
  private Connection connection;

  FakeOlderNode(NodeLoop loop) {
    this.loop = loop;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (frameType == FrameType.HELLO) {
      ByteBuf output = loop.getAllocator().buffer();
      int startIndex = Wire.beginFrame(output, FrameType.CONNECTION_ERROR);
      ErrorDetail.of(ErrorCode.UNSUPPORTED_VERSION, REFUSAL).write(output);
      Wire.endFrame(output, startIndex);
      connection.write(output);
    }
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
