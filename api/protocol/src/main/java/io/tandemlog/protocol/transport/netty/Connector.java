package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens outgoing connections. */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes are handled by listeners.
final class Connector {
  /** Name resolution blocks, so it cannot run on a loop. Idle threads end by themselves. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tandem-resolver", true));

  private Connector() {}

  static void connect(
      NettyEventLoop loop, String address, @Nullable TlsContexts tls, ConnectionHandler handler) {
    Consumer<String> reportFailure =
        reason ->
            loop.execute(() -> handler.onClosed("cannot connect to " + address + ": " + reason));
    InetSocketAddress parsed;
    try {
      parsed = Addresses.parse(address);
    } catch (IllegalArgumentException e) {
      reportFailure.accept(String.valueOf(e.getMessage()));
      return;
    }
    String host = parsed.getHostString();
    Runnable resolveAndConnect =
        () -> {
          InetSocketAddress resolved = new InetSocketAddress(host, parsed.getPort());
          if (resolved.isUnresolved()) {
            reportFailure.accept("host name does not resolve");
          } else {
            loop.execute(() -> connectResolved(loop, resolved, tls, handler, reportFailure));
          }
        };
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      resolveAndConnect.run();
    } else {
      RESOLVER.execute(resolveAndConnect);
    }
  }

  private static void connectResolved(
      NettyEventLoop loop,
      InetSocketAddress address,
      @Nullable TlsContexts tls,
      ConnectionHandler handler,
      Consumer<String> reportFailure) {
    Channel channel;
    try {
      channel = Sockets.createClientChannel();
    } catch (ChannelException e) {
      reportFailure.accept(NettyConnection.describe(e));
      return;
    }
    Sockets.configure(channel);
    // Nothing may be read before the connection's handler is in the pipeline.
    channel.config().setAutoRead(false);
    loop.register(channel)
        .addListener(
            registration -> {
              if (!registration.isSuccess()) {
                reportFailure.accept(NettyConnection.describe(registration.cause()));
                return;
              }
              channel
                  .connect(address)
                  .addListener(
                      result -> {
                        if (!result.isSuccess()) {
                          channel.close();
                          reportFailure.accept(NettyConnection.describe(result.cause()));
                        } else if (address.equals(channel.localAddress())) {
                          // Dialing a free local port can connect a socket to itself, and block the
                          // port.
                          channel.close();
                          reportFailure.accept("connection refused");
                        } else {
                          loop.execute(() -> openConnection(loop, channel, address, tls, handler));
                        }
                      });
            });
  }

  private static void openConnection(
      NettyEventLoop loop,
      Channel channel,
      InetSocketAddress address,
      @Nullable TlsContexts tls,
      ConnectionHandler handler) {
    if (tls != null && channel.isActive()) {
      TlsPipeline.addDialingHandlers(channel, tls, address);
    }
    new NettyConnection(loop, channel, handler, false).open();
  }
}
