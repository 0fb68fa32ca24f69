package io.tandemlog.protocol.transport;

import io.netty.buffer.ByteBuf;

/** An ordered byte stream of frames. All methods are called on the loop that owns it. */
public interface Connection {
  /** Sends {@code bytes}, and releases the buffer. After a close the bytes are dropped. */
  void write(ByteBuf bytes);

  /** Returns false while unsent output exceeds its limit. {@code onWritable} follows. */
  boolean isWritable();

  /** Returns about how many written bytes this process still holds. */
  default long getUnsentBytes() {
    return 0;
  }

  /** Returns the counts since the previous call, or zeros if the transport does not know them. */
  default PacketCounts takePacketCounts() {
    return PacketCounts.NONE;
  }

  /** Suggests the limit on unsent output. A low limit lets the writer reorder what it holds. */
  default void setMaxOutputBytes(int maxOutputBytes) {}

  /** Sets the highest accepted length field. It starts at 64 KiB, which covers a handshake. */
  void setMaxFrameBytes(int maxFrameBytes);

  /** Stops or resumes reading from the socket. Frames that were already read may still arrive. */
  void setReading(boolean isReading);

  /**
   * While {@code isProbing}, the connection closes once the remote machine has not answered for 2
   * s. The kernels exchange the probes, so a process that is only slow keeps its connection.
   */
  default void setProbing(boolean isProbing) {}

  /** Directs later events to {@code handler}, without an {@code onOpen} call. */
  void setHandler(ConnectionHandler handler);

  /**
   * Transfers an accepted connection to {@code loop}, which may be its present one. The present
   * handler gets no further event. {@code handler} later gets {@code onOpen} on {@code loop}, or
   * {@code onClosed} alone. The remote side must have received all output, and be waiting for an
   * answer: frames that were already read may be dropped.
   */
  default void moveTo(EventLoop loop, ConnectionHandler handler) {
    throw new UnsupportedOperationException("only an accepted connection can change its loop");
  }

  /** Closes after a best-effort flush. No frame arrives afterwards; {@code onClosed} follows. */
  void close();

  String getRemoteAddress();

  /** Returns whether the remote side proved, by TLS, a certificate of the cluster's CA. */
  default boolean hasNodeCertificate() {
    return false;
  }
}
