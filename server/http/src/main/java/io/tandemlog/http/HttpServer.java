package io.tandemlog.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.tandemlog.http.bridge.ClientPool;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.Sockets;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.node.runtime.Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP for one node, on threads of its own: parsing, JSON and TLS never run on the node's
 * loops. Until the first connection it has one idle thread, and loads no codec.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final long CLOSE_TIMEOUT_MILLIS = 1000;
  private static final long OUTPUT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final HttpServices services;
  private final EventLoopGroup threads;
  private final Map<EventExecutor, ClientPool> pools = new ConcurrentHashMap<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final IdleConnections idleConnections = new IdleConnections();
  private int port;

  private HttpServer(Server server, HttpSettings settings) {
    services = HttpServices.create(server, settings);
    threads =
        new MultiThreadIoEventLoopGroup(
            settings.threadCount(),
            new DefaultThreadFactory("tandem-http", true),
            Sockets.createIoHandlerFactory());
  }

  public static HttpServer start(Server server, HttpSettings settings) throws IOException {
    InetSocketAddress address = Addresses.parse(settings.listenAddress());
    HttpServer http = new HttpServer(server, settings);
    ChannelFactory<ServerChannel> channelFactory =
        () -> (ServerChannel) Sockets.createServerChannel();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(http.threads)
            .channelFactory(channelFactory)
            .handler(http.new ConnectionLimiter())
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(http.new Acceptor())
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      http.close();
      throw new IOException(
          "cannot listen for HTTP on "
              + settings.listenAddress()
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    long intervalSeconds = PauseDetector.CHECK_INTERVAL_SECONDS;
    var _ =
        binding
            .channel()
            .eventLoop()
            .scheduleWithFixedDelay(
                http.services.pauses()::checkClocks,
                intervalSeconds,
                intervalSeconds,
                TimeUnit.SECONDS);
    http.port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    server.getNode().setHttpPort(http.port);
    LOGGER.info(
        "serving {} on {}",
        server.getTls() == null ? "HTTP" : "HTTPS",
        Addresses.format(address.getHostString(), http.port));
    return http;
  }

  public int getPort() {
    return port;
  }

  /**
   * Stops the node gracefully within {@code timeout}, and then this server. HTTP commits finish
   * first, because their callers cannot resume them on another node as native clients do. They get
   * half of {@code timeout}, so that an unavailable partition cannot prevent the handover.
   */
  public void stopWithNode(Duration timeout) {
    long startNanos = System.nanoTime();
    try {
      int unfinishedCount = services.runningCommits().drainRequests(timeout.dividedBy(2));
      if (unfinishedCount > 0) {
        LOGGER.warn("{} HTTP commits did not finish within half of stop-timeout", unfinishedCount);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    services.server().stopWithin(timeout.minusNanos(System.nanoTime() - startNanos));
    endResponses();
    long nowNanos = System.nanoTime();
    awaitOutput(Math.min(timeout.toNanos() / 2, timeout.toNanos() - (nowNanos - startNanos)));
    close();
  }

  /** Waits until slow callers have taken their responses, whose last line says why they end. */
  private void awaitOutput(long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    while (System.nanoTime() - deadlineNanos < 0 && hasUnsentOutput()) {
      LockSupport.parkNanos(OUTPUT_POLL_NANOS);
    }
  }

  private boolean hasUnsentOutput() {
    for (EventExecutor thread : threads) {
      Future<Boolean> result =
          thread.submit(
              () ->
                  channels.stream()
                      .filter(channel -> channel.eventLoop().inEventLoop())
                      .anyMatch(channel -> BatchedOutput.getUnsentBytes(channel) > 0));
      if (result.awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS)
          && result.isSuccess()
          && result.getNow()) {
        return true;
      }
    }
    return false;
  }

  /** Ends reads and follows with a retryable error, and closes all connections. */
  @Override
  public void close() {
    endResponses();
    threads
        .shutdownGracefully(0, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly(2 * CLOSE_TIMEOUT_MILLIS);
  }

  private void endResponses() {
    pools.forEach(
        (thread, pool) ->
            thread
                .submit(() -> pool.closeAll(RunningCommits.STOPPING))
                .awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS));
    pools.clear();
  }

  /** Runs on the accepting thread, because sockets would pile up in front of a busy one. */
  private final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      if (services.tryAcquireConnection() || replaceIdleConnection()) {
        channel.closeFuture().addListener(_ -> services.connections().release(1));
        context.fireChannelRead(channel);
      } else {
        channel.unsafe().closeForcibly();
      }
    }

    private boolean replaceIdleConnection() {
      Channel idle = idleConnections.pollOldest();
      if (idle != null) {
        services.connections().forceAcquire(1);
        var _ = idle.close();
      }
      return idle != null;
    }
  }

  private final class Acceptor extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      channels.add(channel);
      channel.closeFuture().addListener(_ -> channels.remove(channel));
      channel.config().setAllocator(Sockets.ALLOCATOR);
      Sockets.configureSending(channel);
      ClientPool pool =
          pools.computeIfAbsent(
              channel.eventLoop(),
              thread ->
                  new ClientPool(
                      services.server(),
                      thread,
                      services.clients(),
                      services.sharedClients(),
                      services.settings().getMaxUnusedClientsPerThread(),
                      services.largeRecordBytes(),
                      services.seenTimestamp().micros,
                      services.commitShares().quota,
                      services.settings().compression()));
      TlsContexts tls = services.server().getTls();
      if (tls != null) {
        channel.pipeline().addLast(tls.getHttpsContext().newHandler(channel.alloc()));
      }
      HttpConnection.install(channel, services, pool, idleConnections);
    }
  }
}
