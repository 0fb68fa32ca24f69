package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection that reports its first frame and its end to the acceptor, whichever handler
 * it has.
 */
final class ObservedConnection implements Connection, ConnectionHandler {
  private final Connection connection;
  private final Runnable closeListener;
  private @Nullable Runnable firstFrameListener;
  private @Nullable ConnectionHandler handler;

  ObservedConnection(Connection connection, Runnable firstFrameListener, Runnable closeListener) {
    this.firstFrameListener = firstFrameListener;
    this.connection = connection;
    this.closeListener = closeListener;
    connection.setHandler(this);
  }

  @Override
  public void write(ByteBuf bytes) {
    connection.write(bytes);
  }

  @Override
  public boolean isWritable() {
    return connection.isWritable();
  }

  @Override
  public void setMaxOutputBytes(int maxOutputBytes) {
    connection.setMaxOutputBytes(maxOutputBytes);
  }

  @Override
  public long getUnsentBytes() {
    return connection.getUnsentBytes();
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    connection.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    connection.setReading(isReading);
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void close() {
    connection.close();
  }

  @Override
  public String getRemoteAddress() {
    return connection.getRemoteAddress();
  }

  @Override
  public void onOpen(Connection opened) {
    throw new IllegalStateException("a client's connection is open before it is observed");
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (firstFrameListener != null) {
      firstFrameListener.run();
      firstFrameListener = null;
    }
    requireNonNull(handler).onFrame(frameType, body);
  }

  @Override
  public void onPartialFrame(int length, ByteBuf received) {
    requireNonNull(handler).onPartialFrame(length, received);
  }

  @Override
  public void onMalformedFrame(String description) {
    requireNonNull(handler).onMalformedFrame(description);
  }

  @Override
  public void onWritable() {
    requireNonNull(handler).onWritable();
  }

  @Override
  public void onClosed(String reason) {
    if (handler != null) {
      handler.onClosed(reason);
    }
    closeListener.run();
  }
}
