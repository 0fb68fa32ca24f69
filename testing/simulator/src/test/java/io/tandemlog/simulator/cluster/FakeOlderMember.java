package io.tandemlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the join commands of one connection as a member of 8fe76806 does. */
final class FakeOlderMember implements ConnectionHandler {
  private static final String ANSWER =
      "{\"disk\":1,\"address\":\"older:7400\",\"zone\":\"\",\"member\":true}";

  private final NodeLoop loop;
  private final Set<String> receivedCommands;
  private @Nullable Connection connection;

  FakeOlderMember(NodeLoop loop, Set<String> receivedCommands) {
    this.loop = loop;
    this.receivedCommands = receivedCommands;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (frameType != FrameType.ADMIN) {
      return;
    }
    ByteBuf output = loop.getAllocator().buffer();
    int startIndex = Wire.beginFrame(output, FrameType.RESPONSE);
    Wire.writeVarint(output, Wire.readVarint(body));
    String command = Wire.readString(body);
    receivedCommands.add(command);
    boolean isUnknown = !Set.of("join.identify", "join.register").contains(command);
    output.writeBoolean(isUnknown);
    if (isUnknown) {
      ErrorDetail.of(ErrorCode.INVALID_REQUEST, "unknown command").write(output);
    } else {
      Wire.writeString(output, ANSWER);
    }
    Wire.endFrame(output, startIndex);
    requireNonNull(connection).write(output);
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
