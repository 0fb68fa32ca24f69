package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections on the first loop, and gives each to the loop that has the fewest. */
public final class NettyListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyListener.class);
  private static final long ACCEPT_RETRY_NANOS = 1_000_000_000;

  private final List<? extends NettyEventLoop> loops;
  private final Channel serverChannel = Sockets.createServerChannel();

  private NettyListener(List<? extends NettyEventLoop> loops) {
    this.loops = loops;
  }

  /**
   * Binds {@code address}. The loops must be running, and the caller must not be one of them. The
   * socket is closed with the first loop.
   */
  public static NettyListener bind(List<? extends NettyEventLoop> loops, InetSocketAddress address)
      throws IOException {
    NettyListener listener = new NettyListener(loops);
    listener.serverChannel.config().setAutoRead(false);
    ChannelFuture result = loops.get(0).register(listener.serverChannel).awaitUninterruptibly();
    if (result.isSuccess()) {
      result = listener.serverChannel.bind(address).awaitUninterruptibly();
    }
    if (!result.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + Addresses.format(address.getHostString(), address.getPort())
              + ": "
              + NettyConnection.describe(result.cause()),
          result.cause());
    }
    return listener;
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /**
   * Starts to accept.
   *
   * @param maxOpenCount the limit on open accepted sockets. Further ones are closed at once,
   *     because a busy loop would let them pile up.
   * @param handlerFactory gets a loop's index, and is called on that loop
   */
  public void startAccepting(
      @Nullable TlsContexts tls, long maxOpenCount, IntFunction<ConnectionHandler> handlerFactory) {
    loops
        .get(0)
        .execute(
            () -> {
              serverChannel
                  .pipeline()
                  .addLast(new AcceptHandler(tls, maxOpenCount, handlerFactory));
              serverChannel.config().setAutoRead(true);
            });
  }

  private int selectLoopIndex() {
    // A tie goes to the highest index, because the first loop has other duties.
    int bestIndex = 0;
    for (int index = 1; index < loops.size(); index++) {
      if (loops.get(index).connectionCount.get() <= loops.get(bestIndex).connectionCount.get()) {
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final @Nullable TlsContexts tls;
    private final long maxOpenCount;
    private final IntFunction<ConnectionHandler> handlerFactory;
    private final AtomicInteger openCount = new AtomicInteger();

    AcceptHandler(
        @Nullable TlsContexts tls,
        long maxOpenCount,
        IntFunction<ConnectionHandler> handlerFactory) {
      this.tls = tls;
      this.maxOpenCount = maxOpenCount;
      this.handlerFactory = handlerFactory;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      if (openCount.get() >= maxOpenCount) {
        channel.unsafe().closeForcibly();
        return;
      }
      try {
        Sockets.configure(channel);
      } catch (ChannelException e) {
        // Some systems refuse socket options once the remote side has reset the connection.
        channel.unsafe().closeForcibly();
        return;
      }
      openCount.incrementAndGet();
      channel.closeFuture().addListener(ignored -> openCount.decrementAndGet());
      channel.config().setAutoRead(false);
      if (tls != null) {
        TlsPipeline.addAcceptingHandlers(channel, tls);
      }
      int loopIndex = selectLoopIndex();
      NettyEventLoop loop = loops.get(loopIndex);
      loop.connectionCount.incrementAndGet();
      loop.execute(() -> NettyConnection.adopt(loop, channel, handlerFactory.apply(loopIndex)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Without a pause, a full file descriptor table would make the loop spin.
      LOGGER.warn("accept failed, retrying in 1 s: {}", NettyConnection.describe(cause));
      serverChannel.config().setAutoRead(false);
      loops.get(0).schedule(ACCEPT_RETRY_NANOS, () -> serverChannel.config().setAutoRead(true));
    }
  }
}
