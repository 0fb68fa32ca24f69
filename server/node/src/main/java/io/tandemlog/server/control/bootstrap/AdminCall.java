package io.tandemlog.server.control.bootstrap;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.session.NodeConnector;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One administrative command to another node, over a client connection of its own. A node-pair
 * session needs two node ids, so this is how a node talks before it has one.
 */
public final class AdminCall implements NodeConnector.Caller {
  static final long TIMEOUT_SECONDS = 8;

  /** A registration that times out is repeated, which adds to the load that delayed its answer. */
  private static final long REGISTER_TIMEOUT_SECONDS = 24;

  private final NodeServices services;
  private final String address;
  private final String command;
  private final JsonObject arguments;
  private final Consumer<JsonObject> onResult;
  private final Consumer<ErrorDetail> onError;
  private @Nullable Connection connection;
  private Runnable cancelConnect = () -> {};
  private boolean isFinished;

  private AdminCall(
      NodeServices services,
      String address,
      String command,
      JsonObject arguments,
      Consumer<JsonObject> onResult,
      Consumer<ErrorDetail> onError) {
    this.services = services;
    this.address = address;
    this.command = command;
    this.arguments = arguments;
    this.onResult = onResult;
    this.onError = onError;
  }

  /** Calls {@code onResult}, or {@code onError} on failure and if the result is malformed. */
  public static AdminCall startCall(
      NodeServices services,
      String address,
      String command,
      JsonObject arguments,
      Consumer<JsonObject> onResult,
      Consumer<ErrorDetail> onError) {
    AdminCall call = new AdminCall(services, address, command, arguments, onResult, onError);
    NodeConnector.connect(services.getControlLoop(), address, services.authenticator(), call);
    long timeoutSeconds =
        command.equals(JoinProtocol.REGISTER) ? REGISTER_TIMEOUT_SECONDS : TIMEOUT_SECONDS;
    services
        .getControlLoop()
        .schedule(
            TimeUnit.SECONDS.toNanos(timeoutSeconds),
            () -> call.onClosed("no answer in " + timeoutSeconds + " s"));
    return call;
  }

  /** Ends the call without a result or an error. */
  void cancel() {
    finishCall();
  }

  @Override
  public void onConnecting(Runnable cancel) {
    connection = null;
    cancelConnect = cancel;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    if (isFinished) {
      opened.close();
      return;
    }
    opened.setProbing(true);
    opened.setMaxFrameBytes(Messenger.MAX_MESSAGE_BYTES);
  }

  @Override
  public void sendHello(String credential) {
    if (isFinished) {
      return;
    }
    NodeLoop loop = services.getControlLoop();
    byte[] identity = new byte[16];
    loop.getRandom().nextBytes(identity);
    ByteBuf output = loop.getAllocator().buffer();
    Hello.ofNodeCall(credential, identity).writeFrame(output);
    int startIndex = Wire.beginFrame(output, FrameType.ADMIN);
    Wire.writeVarint(output, 1);
    Wire.writeString(output, command);
    Wire.writeString(output, arguments.toString());
    Wire.endFrame(output, startIndex);
    requireNonNull(connection).write(output);
  }

  @Override
  public void onRefused(ErrorDetail error) {
    failCall(ErrorDetail.of(error.code(), address + " refused the connection: " + error.message()));
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (frameType == FrameType.CONNECTION_ERROR) {
      onRefused(ErrorDetail.read(body));
    } else if (frameType == FrameType.RESPONSE) {
      Wire.readVarint(body);
      if (Wire.readBoolean(body)) {
        failCall(ErrorDetail.read(body));
      } else {
        completeCall(Wire.readString(body));
      }
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    onClosed(description);
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {
    failCall(ErrorDetail.of(ErrorCode.UNAVAILABLE, "cannot reach " + address + ": " + reason));
  }

  private void completeCall(String json) {
    if (finishCall()) {
      try {
        onResult.accept(JsonObject.parse(json));
      } catch (CommandException | MalformedFrameException e) {
        onError.accept(
            ErrorDetail.of(
                ErrorCode.UNAVAILABLE, "invalid answer from " + address + ": " + e.getMessage()));
      }
    }
  }

  private void failCall(ErrorDetail error) {
    if (finishCall()) {
      onError.accept(error);
    }
  }

  private boolean finishCall() {
    if (isFinished) {
      return false;
    }
    isFinished = true;
    if (connection != null) {
      connection.close();
    } else {
      cancelConnect.run();
    }
    return true;
  }
}
