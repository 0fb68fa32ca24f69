package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens one outgoing connection. Its fields belong to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes are handled by listeners.
final class Connector {
  private static final String CANCELLED = "the attempt was cancelled";

  /** Name resolution blocks, so it cannot run on a loop. Idle threads end by themselves. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tandem-resolver", true));

  private final NettyEventLoop loop;
  private final @Nullable TlsContexts tls;
  private final ConnectionHandler handler;
  private @Nullable Channel connectingChannel;
  private boolean isCancelled;

  Connector(NettyEventLoop loop, @Nullable TlsContexts tls, ConnectionHandler handler) {
    this.loop = loop;
    this.tls = tls;
    this.handler = handler;
  }

  void connect(String address) {
    handler.onConnecting(this::cancelConnect);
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
          try {
            List<InetSocketAddress> resolved =
                orderAddresses(InetAddress.getAllByName(host), parsed.getPort());
            loop.execute(() -> connectToAny(resolved, reportFailure));
          } catch (UnknownHostException e) {
            reportFailure.accept("host name does not resolve");
          }
        };
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      resolveAndConnect.run();
    } else {
      RESOLVER.execute(resolveAndConnect);
    }
  }

  /**
   * Shuffles the addresses of a name, so that repeated attempts get past one that is silent or
   * cannot serve. The resolver's preferred address family stays first.
   */
  static List<InetSocketAddress> orderAddresses(InetAddress[] addresses, int port) {
    List<InetAddress> ordered = new ArrayList<>(Arrays.asList(addresses));
    Collections.shuffle(ordered);
    ordered.sort(Comparator.comparing(address -> address.getClass() != addresses[0].getClass()));
    return ordered.stream().map(address -> new InetSocketAddress(address, port)).toList();
  }

  /** Dials {@code addresses} one at a time, and reports the failure of the first if all fail. */
  void connectToAny(List<InetSocketAddress> addresses, Consumer<String> reportFailure) {
    if (isCancelled) {
      reportFailure.accept(CANCELLED);
      return;
    }
    List<InetSocketAddress> remaining = addresses.subList(1, addresses.size());
    connectResolved(
        addresses.get(0),
        reason -> {
          if (remaining.isEmpty()) {
            reportFailure.accept(reason);
          } else {
            connectToAny(remaining, unused -> reportFailure.accept(reason));
          }
        });
  }

  private void cancelConnect() {
    isCancelled = true;
    if (connectingChannel != null && connectingChannel.isRegistered()) {
      connectingChannel.close();
    }
  }

  private void connectResolved(InetSocketAddress address, Consumer<String> reportFailure) {
    Channel channel;
    try {
      channel = Sockets.createClientChannel();
    } catch (ChannelException e) {
      reportFailure.accept(NettyConnection.describe(e));
      return;
    }
    connectingChannel = channel;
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
                          loop.execute(() -> openConnection(channel, address, reportFailure));
                        }
                      });
            });
  }

  private void openConnection(
      Channel channel, InetSocketAddress address, Consumer<String> reportFailure) {
    if (isCancelled) {
      channel.close();
      reportFailure.accept(CANCELLED);
      return;
    }
    if (tls != null && channel.isActive()) {
      TlsPipeline.addDialingHandlers(channel, tls, address);
    }
    loop.connectionCount.incrementAndGet();
    new NettyConnection(loop, channel, handler).open();
  }
}
