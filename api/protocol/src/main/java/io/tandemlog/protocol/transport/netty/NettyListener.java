package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections on a loop. */
public final class NettyListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyListener.class);
  private static final long ACCEPT_RETRY_NANOS = 1_000_000_000;

  private final NettyEventLoop loop;
  private final Channel serverChannel = Sockets.createServerChannel();

  private NettyListener(NettyEventLoop loop) {
    this.loop = loop;
  }

  /**
   * Binds {@code address}. The loop must be running, on another thread than the caller. The socket
   * is closed with the loop.
   */
  public static NettyListener bind(NettyEventLoop loop, InetSocketAddress address)
      throws IOException {
    NettyListener listener = new NettyListener(loop);
    listener.serverChannel.config().setAutoRead(false);
    ChannelFuture result = loop.register(listener.serverChannel).awaitUninterruptibly();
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
   * @param ioLoops returns the loop for the next socket, or null to keep it on this loop
   * @param handlerFactory is called on the loop
   */
  public void startAccepting(
      @Nullable TlsContexts tls,
      long maxOpenCount,
      Supplier<@Nullable IoLoop> ioLoops,
      Supplier<ConnectionHandler> handlerFactory) {
    loop.execute(
        () -> {
          serverChannel
              .pipeline()
              .addLast(new AcceptHandler(tls, maxOpenCount, ioLoops, handlerFactory));
          serverChannel.config().setAutoRead(true);
        });
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final @Nullable TlsContexts tls;
    private final long maxOpenCount;
    private final Supplier<@Nullable IoLoop> ioLoops;
    private final Supplier<ConnectionHandler> handlerFactory;
    private final AtomicInteger openCount = new AtomicInteger();

    AcceptHandler(
        @Nullable TlsContexts tls,
        long maxOpenCount,
        Supplier<@Nullable IoLoop> ioLoops,
        Supplier<ConnectionHandler> handlerFactory) {
      this.tls = tls;
      this.maxOpenCount = maxOpenCount;
      this.ioLoops = ioLoops;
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
      loop.execute(() -> adoptChannel(channel));
    }

    private void adoptChannel(Channel channel) {
      IoLoop ioLoop = ioLoops.get();
      if (ioLoop == null) {
        NettyConnection.adopt(loop, channel, handlerFactory.get());
      } else {
        NettyConnection.adopt(ioLoop, channel, ioLoop.offload(handlerFactory.get()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Without a pause, a full file descriptor table would make the loop spin.
      LOGGER.warn("accept failed, retrying in 1 s: {}", NettyConnection.describe(cause));
      serverChannel.config().setAutoRead(false);
      loop.schedule(ACCEPT_RETRY_NANOS, () -> serverChannel.config().setAutoRead(true));
    }
  }
}
