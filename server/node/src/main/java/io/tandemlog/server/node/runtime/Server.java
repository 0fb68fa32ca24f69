package io.tandemlog.server.node.runtime;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.server.control.disk.DiskMismatchException;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.NodeSalvager;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.disk.ContinuityFile;
import io.tandemlog.storage.disk.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node with its data directory. A process may run several, as tests do. */
public final class Server implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

  /** A quarantine replaces the previous one, so a node must not repeat them in a tight loop. */
  private static final Duration MIN_QUARANTINE_INTERVAL = Duration.ofSeconds(5);

  /** A disk that needs more repairs of its store within {@link #REPAIR_PERIOD} stops the node. */
  private static final int MAX_REPAIRS_PER_PERIOD = 8;

  private static final Duration REPAIR_PERIOD = Duration.ofMinutes(1);

  private static final long TLS_RELOAD_SECONDS = 1;

  private final ServerSettings settings;
  private final Consumer<Throwable> failureHandler;
  private final DataDirectory directory;
  private final ContinuityFile continuityFile;
  private final @Nullable TlsContexts tls;
  private final ScheduledExecutorService tlsReloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tandem-tls-reload").daemon().factory());
  private volatile @Nullable Instance instance;
  private long nextQuarantineNanos = System.nanoTime();
  private long repairPeriodEndNanos = System.nanoTime();
  private int repairCount;
  private boolean isClosed;

  private Server(ServerSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    this.settings = settings;
    this.failureHandler = failureHandler;
    this.tls = settings.tls() == null ? null : new TlsContexts(settings.tls());
    this.continuityFile =
        new ContinuityFile(settings.continuityDirectory(), settings.dataDirectory());
    this.directory =
        DataDirectory.open(settings.dataDirectory(), settings.storage(), this::failPermanently);
  }

  /**
   * Locks the data directory, listens, and starts the node. Recovery continues in the background.
   *
   * @param failureHandler gets a failure that has stopped the node, on the failed thread. It must
   *     not wait for the node: it halts the process, or has another thread call {@link #close}.
   */
  public static Server start(ServerSettings settings, Consumer<Throwable> failureHandler)
      throws IOException {
    Server server = new Server(settings, failureHandler);
    try {
      UnreleasedFormatCheck.checkDirectory(server.directory, settings.dataDirectory());
      ZstdLibrary.load(settings.dataDirectory());
      server.startInstance();
      server.startTlsReloads();
    } catch (IOException | RuntimeException e) {
      server.kill();
      throw e;
    }
    return server;
  }

  /** Returns the node, which is replaced by a new one if its data is quarantined. */
  public Node getNode() {
    return requireNonNull(instance).node;
  }

  /** Returns the contexts, which follow changes of their files, or null without TLS. */
  public @Nullable TlsContexts getTls() {
    return tls;
  }

  public List<NodeLoop> getLoops() {
    return requireNonNull(instance).loops.getLoops();
  }

  /** Hands over leadership and sends clients away, within the stop timeout, and then stops. */
  @Override
  public void close() {
    stopWithin(settings.stopTimeout());
  }

  /** Like {@link #close}, for a caller that has used a part of the stop timeout itself. */
  public synchronized void stopWithin(Duration timeout) {
    Instance current = instance;
    if (!isClosed && current != null) {
      current.node.stop(current.stopped::countDown);
      try {
        if (!current.stopped.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)) {
          LOGGER.warn(
              "the graceful stop did not finish within {} ms", settings.stopTimeout().toMillis());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      current.loops.close();
    }
    kill();
  }

  /** Stops without a handover, as if the process were killed. */
  public synchronized void kill() {
    if (!isClosed) {
      isClosed = true;
      Instance current = instance;
      if (current != null) {
        current.loops.abort();
        current.loops.close();
      }
      tlsReloader.shutdown();
      directory.close();
      continuityFile.close();
    }
  }

  /** Deletes the continuity file of this stopped node, whose data will not be used again. */
  public void deleteContinuityFile() {
    continuityFile.deleteFile();
  }

  /** Polls, because file events miss a replaced symbolic link and a network file system. */
  private void startTlsReloads() {
    if (tls != null) {
      var _ =
          tlsReloader.scheduleWithFixedDelay(
              tls::reloadFiles, TLS_RELOAD_SECONDS, TLS_RELOAD_SECONDS, TimeUnit.SECONDS);
    }
  }

  private synchronized void startInstance() throws IOException {
    CountDownLatch stopped = new CountDownLatch(1);
    LoopGroup loops =
        new LoopGroup(
            settings.listenAddress(),
            settings.loopCount(),
            settings.cycle(),
            tls,
            settings.archive(),
            failure -> {
              handleFailure(failure);
              stopped.countDown();
            });
    Node node;
    try {
      node =
          new Node(
              loops.getLoops(),
              directory,
              continuityFile,
              loops.createCpuWaitMeter(),
              settings.node());
    } catch (RuntimeException e) {
      loops.close();
      throw e;
    }
    instance = new Instance(loops, node, stopped);
    node.start();
    loops.startAccepting(node::createConnectionHandler);
    LOGGER.info(
        "listening on {} with {} loops, data in {}",
        settings.listenAddress(),
        settings.loopCount(),
        settings.dataDirectory());
  }

  private void handleFailure(Throwable failure) {
    if (failure instanceof StoreDamageException) {
      LOGGER.error("the node restarts to repair its store: {}", failure.getMessage());
      Thread.ofPlatform().name("tandem-restart").daemon().start(() -> restartAfterRepair(failure));
    } else if (Node.requiresQuarantine(failure)) {
      LOGGER.error(
          "the node's data is unusable: it is moved aside and rebuilt from peers", failure);
      // The failed thread is one of those that the restart waits for.
      Thread.ofPlatform().name("tandem-restart").daemon().start(() -> restartEmpty(failure));
    } else {
      failPermanently(failure);
    }
  }

  private synchronized void restartEmpty(Throwable cause) {
    if (isClosed) {
      return;
    }
    if (System.nanoTime() - nextQuarantineNanos < 0) {
      failPermanently(
          new IllegalStateException(
              "the data is unusable again within "
                  + MIN_QUARANTINE_INTERVAL.toSeconds()
                  + " s of a quarantine",
              cause));
      return;
    }
    try {
      requireNonNull(instance).loops.close();
      directory.quarantine();
      nextQuarantineNanos = System.nanoTime() + MIN_QUARANTINE_INTERVAL.toNanos();
      startInstance();
    } catch (IOException | RuntimeException e) {
      failPermanently(e);
    }
  }

  private synchronized void restartAfterRepair(Throwable cause) {
    if (isClosed) {
      return;
    }
    if (System.nanoTime() - repairPeriodEndNanos >= 0) {
      repairPeriodEndNanos = System.nanoTime() + REPAIR_PERIOD.toNanos();
      repairCount = 0;
    }
    try {
      if (++repairCount > MAX_REPAIRS_PER_PERIOD) {
        throw new IllegalStateException(
            "the store is damaged again after "
                + MAX_REPAIRS_PER_PERIOD
                + " repairs; replace the disk",
            cause);
      }
      requireNonNull(instance).loops.close();
      directory.repairStore(new NodeSalvager());
      startInstance();
    } catch (IOException | RuntimeException e) {
      failPermanently(e);
    }
  }

  private void failPermanently(Throwable failure) {
    Instance current = instance;
    if (current != null) {
      current.loops.abort();
      current.stopped.countDown();
    }
    try {
      // After a failed write or sync, the page cache can show the next start bytes that the disk
      // lacks.
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof IOException) {
          continuityFile.deleteFile();
        }
      }
      if (failure instanceof DiskMismatchException) {
        LOGGER.error("The node does not start: {}", failure.getMessage());
      } else {
        LOGGER.error(
            "the node has stopped after a failure in thread {}",
            Thread.currentThread().getName(),
            failure);
      }
    } finally {
      failureHandler.accept(failure);
    }
  }

  private record Instance(LoopGroup loops, Node node, CountDownLatch stopped) {}
}
