package io.tandemlog.protocol.transport;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection} on its loop. */
public interface ConnectionHandler {
  /**
   * Precedes all other events of an outgoing connection. Until {@link #onOpen}, {@code cancel}
   * closes the connecting socket at once, and only {@link #onClosed} follows.
   */
  default void onConnecting(Runnable cancel) {}

  void onOpen(Connection connection);

  /**
   * Handles one frame. {@code body} is a shared buffer whose indexes delimit the frame's body until
   * this returns; its reader index need not be 0. {@code retainedSlice} keeps bytes for longer.
   */
  void onFrame(int frameType, ByteBuf body);

  /** Reports that a read ended inside a frame of {@code length} bytes, held in {@code received}. */
  default void onPartialFrame(int length, ByteBuf received) {}

  /**
   * Reports an invalid length field, or that {@link #onFrame} threw {@code MalformedFrameException}
   * or read past the body. The handler may write a last frame; the connection then closes.
   */
  void onMalformedFrame(String description);

  /** Reports that TLS failed, as for an untrusted certificate. {@link #onClosed} follows. */
  default void onTlsFailure(String description) {}

  void onWritable();

  /** The last event, delivered exactly once. */
  void onClosed(String reason);
}
