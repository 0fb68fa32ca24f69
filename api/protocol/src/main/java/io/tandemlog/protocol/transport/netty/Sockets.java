package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Chooses between epoll and NIO, and holds the socket options. */
public final class Sockets {
  public static final ByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(true);

  private static final boolean IS_EPOLL = Epoll.isAvailable();
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int PROBE_INTERVAL_SECONDS = 1;
  private static final int PROBE_TIMEOUT_MILLIS = 2000;

  /** Keeps the kernel's unsent queue short, because nothing can overtake the bytes in it. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 256 << 10;

  /** With the largest read, this bounds the input that one connection adds to an iteration. */
  private static final int MAX_READS_PER_ITERATION = 4;

  private static final AdaptiveRecvByteBufAllocator READ_SIZES = createReadSizes();

  private Sockets() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return IS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createClientChannel() {
    return IS_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static Channel createServerChannel() {
    Channel channel = IS_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    return channel;
  }

  /** Sets the options of a connection. */
  static void configure(Channel channel) {
    channel
        .config()
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(new ReadBuffers(channel, READ_SIZES))
        .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    configureSending(channel);
  }

  /** Makes writes leave at once, and the kernel accept them in small steps. */
  public static void configureSending(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    limitKernelQueue(channel, MAX_KERNEL_UNSENT_BYTES);
  }

  /** Lets the kernel hold {@code byteCount} unsent bytes, or the default if that is less. */
  static void limitKernelQueue(Channel channel, long byteCount) {
    if (IS_EPOLL && channel.isOpen()) {
      channel
          .config()
          .setOption(
              EpollChannelOption.TCP_NOTSENT_LOWAT, Math.min(byteCount, MAX_KERNEL_UNSENT_BYTES));
    }
  }

  /** Implements {@code Connection.setProbing}. NIO lacks the timeout, so it does not probe. */
  static void setProbing(Channel channel, boolean isProbing) {
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(PROBE_INTERVAL_SECONDS)
          .setTcpKeepIntvl(PROBE_INTERVAL_SECONDS)
          .setTcpUserTimeout(isProbing ? PROBE_TIMEOUT_MILLIS : 0)
          .setKeepAlive(isProbing);
    }
  }

  private static AdaptiveRecvByteBufAllocator createReadSizes() {
    AdaptiveRecvByteBufAllocator readSizes =
        new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 1 << 20);
    readSizes.maxMessagesPerRead(MAX_READS_PER_ITERATION);
    return readSizes;
  }
}
