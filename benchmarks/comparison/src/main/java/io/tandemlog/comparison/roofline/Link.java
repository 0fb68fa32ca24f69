package io.tandemlog.comparison.roofline;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A connection that is read and flushed once per tick. A frame starts with its length (4 bytes) and
 * one byte each for its hop, its leader, its gateway and that gateway's client.
 */
final class Link {
  static final int HEADER_BYTES = 8;
  static final int HOP_OFFSET = 4;
  static final int LEADER_OFFSET = 5;
  static final int GATEWAY_OFFSET = 6;
  static final int CLIENT_OFFSET = 7;
  static final byte TO_GATEWAY = 0;
  static final byte TO_LEADER = 1;
  static final byte TO_FOLLOWER = 2;
  static final byte TO_CLIENT = 3;

  private static final int INPUT_BYTES = 256 << 10;
  private static final int MAX_CONNECT_ATTEMPTS = 600;

  /** Receives the frame at {@code start}, which is valid only during the call. */
  interface FrameHandler {
    void handleFrame(ByteBuffer buffer, int start, int length);
  }

  private final SocketChannel channel;
  private final ByteBuffer input = SyncedFile.allocateBuffer(INPUT_BYTES);
  private final ByteBuffer output;

  Link(SocketChannel channel, int outputBytes) throws IOException {
    this.channel = channel;
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    output = SyncedFile.allocateBuffer(outputBytes);
  }

  /** Connects to a loopback port, and sends the index that this link has at the other end. */
  static Link connect(int port, int linkIndex, int outputBytes) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        SocketChannel channel =
            SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        channel.write(ByteBuffer.wrap(new byte[] {(byte) linkIndex}));
        return new Link(channel, outputBytes);
      } catch (ConnectException e) {
        if (attempt == MAX_CONNECT_ATTEMPTS) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
      }
    }
  }

  void addFrame(byte hop, ByteBuffer source, int start, int length) {
    int position = output.position();
    output
        .put(position, source, start, length)
        .putInt(position, length)
        .put(position + HOP_OFFSET, hop)
        .position(position + length);
  }

  void readFrames(FrameHandler handler) throws IOException {
    boolean isFull = true;
    while (isFull) {
      if (channel.read(input) < 0) {
        throw new IOException("the connection was closed");
      }
      isFull = !input.hasRemaining();
      int end = input.position();
      int start = 0;
      while (end - start >= HEADER_BYTES && end - start >= input.getInt(start)) {
        int length = input.getInt(start);
        handler.handleFrame(input, start, length);
        start += length;
      }
      input.limit(end).position(start).compact();
    }
  }

  void flush() throws IOException {
    if (output.position() > 0) {
      channel.write(output.flip());
      output.compact();
    }
  }
}
