package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.NettyListener;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.SchedulerSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads and the listening socket of a node. The first failure stops all of them. */
public final class NodeThreads implements AutoCloseable {
  private final DescriptorBudget descriptors = DescriptorBudget.ofProcess();
  private final ThreadedLoop loop;
  private final Workers workers;
  private final Consumer<Throwable> failureHandler;
  private final AtomicBoolean isAborted = new AtomicBoolean();
  private final NettyListener listener;
  private final @Nullable TlsContexts tls;

  /**
   * Starts the protocol thread, and binds {@code listenAddress} without accepting yet.
   *
   * @param tls secures every accepted and dialed connection, unless it is null
   * @param failureHandler gets the first exception that escapes the loop or a worker, on that
   *     thread
   */
  public NodeThreads(
      String listenAddress,
      SchedulerSettings scheduler,
      int ioThreadCount,
      @Nullable TlsContexts tls,
      Consumer<Throwable> failureHandler)
      throws IOException {
    descriptors.checkMinimum();
    InetSocketAddress parsed = Addresses.parse(listenAddress);
    InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (resolved.isUnresolved()) {
      throw new IOException(
          "cannot listen on " + listenAddress + ": the host name does not resolve");
    }
    this.tls = tls;
    this.failureHandler = failureHandler;
    workers = new Workers(this::fail);
    loop = new ThreadedLoop(scheduler, ioThreadCount, tls, workers, this::fail);
    loop.ioThreads.start();
    loop.startThread();
    try {
      listener = NettyListener.bind(loop, resolved);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public NodeLoop getLoop() {
    return loop;
  }

  public int getPort() {
    return listener.getPort();
  }

  /** {@code handlerFactory} is called on the loop for each connection. */
  public void startAccepting(Supplier<ConnectionHandler> handlerFactory) {
    listener.startAccepting(
        tls, descriptors.getMaxAcceptedCount(), loop.ioThreads::selectLoop, handlerFactory);
  }

  /** Stops every thread after its running task, and returns whether this is the first such call. */
  public boolean abort() {
    workers.abort();
    loop.abort();
    loop.ioThreads.abort();
    return !isAborted.getAndSet(true);
  }

  /** Closes all sockets, and waits until every thread has ended. */
  @Override
  public void close() {
    loop.close();
    loop.ioThreads.close();
    workers.close();
  }

  private void fail(Throwable cause) {
    if (abort()) {
      failureHandler.accept(cause);
    }
  }
}
