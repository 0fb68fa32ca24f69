package io.tandemlog.server.node.runtime;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.NettyListener;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.NodeLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The threads and the listening socket of a node. The first failure stops all of them. */
public final class LoopGroup implements AutoCloseable {
  private final List<ThreadedLoop> loops = new ArrayList<>();
  private final DescriptorBudget descriptors = DescriptorBudget.ofProcess();
  private final Workers workers;
  private final LoopScheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private final AtomicBoolean isAborted = new AtomicBoolean();
  private final NettyListener listener;
  private final @Nullable TlsContexts tls;

  /**
   * Starts the loops, and binds {@code listenAddress} without accepting yet.
   *
   * @param tls secures every accepted and dialed connection, unless it is null
   * @param failureHandler gets the first exception that escapes a loop or a worker, on that thread
   */
  public LoopGroup(
      String listenAddress,
      int loopCount,
      CycleSettings cycleSettings,
      @Nullable TlsContexts tls,
      @Nullable ObjectStore archive,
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
    this.workers = new Workers(loopCount, archive, this::fail);
    long nowNanos = System.nanoTime();
    scheduler =
        new LoopScheduler(
            new Cycle(cycleSettings, nowNanos),
            loopCount,
            new ThreadCountPolicy(loopCount, nowNanos),
            new HeadroomPolicy(
                new MachineUtilizationMeter(Path.of("/proc")),
                Runtime.getRuntime().availableProcessors(),
                nowNanos));
    for (int index = 0; index < loopCount; index++) {
      loops.add(new ThreadedLoop(index, scheduler, tls, workers, this::fail));
    }
    loops.forEach(scheduler::addLoop);
    loops.forEach(ThreadedLoop::startThread);
    try {
      this.listener = NettyListener.bind(loops, resolved);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public List<NodeLoop> getLoops() {
    return List.copyOf(loops);
  }

  public int getPort() {
    return listener.getPort();
  }

  /** {@code handlerFactory} gets a loop's index, and is called on that loop for each connection. */
  public void startAccepting(IntFunction<ConnectionHandler> handlerFactory) {
    listener.startAccepting(tls, descriptors.getMaxAcceptedCount(), handlerFactory);
  }

  /** Stops every thread after its running task, and returns whether this is the first such call. */
  public boolean abort() {
    workers.abort();
    loops.forEach(ThreadedLoop::abort);
    return !isAborted.getAndSet(true);
  }

  /** Returns a meter that only loop 0 may call. */
  CpuWaitMeter createCpuWaitMeter() {
    return new CpuWaitMeter(Path.of("/proc"), System::nanoTime, scheduler::getFirstThreadWorkNanos);
  }

  /** Closes all sockets, and waits until every thread has ended. */
  @Override
  public void close() {
    loops.forEach(ThreadedLoop::close);
    workers.close();
  }

  private void fail(Throwable cause) {
    if (abort()) {
      failureHandler.accept(cause);
    }
  }
}
