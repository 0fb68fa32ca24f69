package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.FrameSplitter;
import io.tandemlog.protocol.transport.PacketCounts;
import java.io.IOException;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLException;

/** A TCP connection. Writes are gathered, and flushed once at the end of the loop's iteration. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final int DEFAULT_MAX_OUTPUT_BYTES = 2 << 20;

  private final NettyEventLoop loop;
  private final Channel channel;
  private final FrameSplitter splitter;
  private final String remoteAddress;
  private final Runnable flushTask = this::flush;

  // Since the last call of takePacketCounts.
  private long writtenBytes;
  private long flushCount;

  private long reportedRetransmissionCount;
  private boolean isFlushDeferred;
  private boolean isAwaitingWritable;
  private boolean isClosed;

  /** The caller has raised the {@code connectionCount} of {@code loop}, which closing lowers. */
  NettyConnection(NettyEventLoop loop, Channel channel, ConnectionHandler handler) {
    this.loop = loop;
    this.channel = channel;
    this.splitter = new FrameSplitter(loop.getAllocator(), handler);
    this.remoteAddress =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? Addresses.format(address.getHostString(), address.getPort())
            : "unknown";
  }

  /** Registers a connected channel that is not reading with {@code loop}, and opens it there. */
  static void adopt(NettyEventLoop loop, Channel channel, ConnectionHandler handler) {
    loop.register(channel)
        .addListener(
            ignored -> loop.execute(() -> new NettyConnection(loop, channel, handler).open()));
  }

  static String describe(Throwable cause) {
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }

  ByteBufAllocator getAllocator() {
    return loop.getAllocator();
  }

  void open() {
    if (!channel.isActive()) {
      closeWithReason("closed by the remote side");
      return;
    }
    setMaxOutputBytes(DEFAULT_MAX_OUTPUT_BYTES);
    channel.pipeline().addLast(this);
    setReading(true);
    splitter.getHandler().onOpen(this);
  }

  @Override
  public void write(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
      return;
    }
    writtenBytes += bytes.readableBytes();
    channel.write(bytes, channel.voidPromise());
    if (!channel.isWritable()) {
      // A burst within one iteration must not look like a slow receiver.
      channel.flush();
    } else if (!isFlushDeferred) {
      isFlushDeferred = true;
      loop.deferFlush(flushTask);
    }
  }

  @Override
  public boolean isWritable() {
    boolean isWritable = !isClosed && channel.isWritable();
    isAwaitingWritable |= !isWritable;
    return isWritable;
  }

  @Override
  public long getUnsentBytes() {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    return output == null ? 0 : output.totalPendingWriteBytes();
  }

  @Override
  public PacketCounts takePacketCounts() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return PacketCounts.NONE;
    }
    EpollTcpInfo info = socket.tcpInfo();
    PacketCounts counts =
        new PacketCounts(
            Math.max(flushCount, writtenBytes / Math.max(1, info.sndMss())),
            Integer.toUnsignedLong((int) (info.totalRetrans() - reportedRetransmissionCount)));
    reportedRetransmissionCount = info.totalRetrans();
    writtenBytes = 0;
    flushCount = 0;
    return counts;
  }

  @Override
  public void setMaxOutputBytes(int maxOutputBytes) {
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(maxOutputBytes / 2, maxOutputBytes));
    Sockets.limitKernelQueue(channel, maxOutputBytes / 2);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    splitter.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    if (!isClosed) {
      channel.config().setAutoRead(isReading);
    }
  }

  @Override
  public void setProbing(boolean isProbing) {
    if (channel.isOpen()) {
      Sockets.setProbing(channel, isProbing);
    }
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    splitter.setHandler(handler);
  }

  @Override
  public void moveTo(EventLoop targetLoop, ConnectionHandler handler) {
    setReading(false);
    markClosed();
    channel.pipeline().remove(this);
    NettyEventLoop newLoop = (NettyEventLoop) targetLoop;
    newLoop.connectionCount.incrementAndGet();
    channel.deregister().addListener(ignored -> adopt(newLoop, channel, handler));
  }

  @Override
  public void close() {
    closeWithReason("closed locally");
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public boolean hasNodeCertificate() {
    return TlsPipeline.hasVerifiedCertificate(channel);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (!loop.beginCallback()) {
      input.release();
      return;
    }
    try {
      if (!splitter.feed(input)) {
        closeWithReason("malformed frame");
      }
    } catch (Throwable e) {
      // Netty would log the exception and continue.
      loop.fail(e);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (isAwaitingWritable && channel.isWritable()) {
      isAwaitingWritable = false;
      // This can be called inside a write, which must not reenter the handler.
      loop.deferWork(
          () -> {
            if (!isClosed) {
              splitter.getHandler().onWritable();
            }
          });
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A handshake that fails while writing is reported only by this event.
    if (event instanceof SslHandshakeCompletionEvent completion
        && completion.cause() instanceof SSLException cause) {
      exceptionCaught(context, cause);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithReason("closed by the remote side");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String tlsFailure = TlsPipeline.describeTlsFailure(cause);
    if (tlsFailure != null) {
      if (!isClosed) {
        loop.execute(() -> splitter.getHandler().onTlsFailure(tlsFailure));
      }
      closeWithReason(tlsFailure);
    } else if (cause instanceof IOException || cause instanceof DecoderException) {
      closeWithReason(describe(cause));
    } else {
      loop.fail(cause);
    }
  }

  private void flush() {
    isFlushDeferred = false;
    if (!isClosed) {
      flushCount++;
      channel.flush();
    }
  }

  private void closeWithReason(String reason) {
    if (isClosed) {
      return;
    }
    markClosed();
    if (channel.isOpen()) {
      channel.flush();
      channel.close();
    }
    loop.execute(() -> splitter.getHandler().onClosed(reason));
  }

  private void markClosed() {
    isClosed = true;
    splitter.close();
    loop.connectionCount.decrementAndGet();
  }
}
