package io.tandemlog.bench.run;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.Addresses;
import io.tandemlog.bench.load.RunClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's {@link RunClock} on shard 0's clock. It measures over UDP, because a round trip
 * through the cluster's streams takes tens of milliseconds. Thread-safe.
 *
 * <p>A datagram has the requester's clock and then shard 0's, so a late reply is a valid sample
 * too.
 */
final class ClockSync implements AutoCloseable {
  private static final int MAX_SAMPLES_PER_ROUND = 100;
  private static final int MIN_SAMPLES_PER_ROUND = 16;
  private static final int TOTAL_SAMPLES_PER_ROUND = 16_000;
  private static final int MAX_LOSSES_PER_ROUND = 10;
  private static final int REPLY_TIMEOUT_MILLIS = 200;
  private static final long MIN_SAMPLE_INTERVAL_NANOS = 10_000_000;

  /** Limits all shards together to 1,000 requests a second, before and after the load. */
  private static final long IDLE_INTERVAL_NANOS_PER_SHARD = 1_000_000;

  /** Limits them to 200 a second under load, because shard 0's machine may have one core. */
  private static final long LOAD_INTERVAL_NANOS_PER_SHARD = 5_000_000;

  private final RunClock clock;
  private final int shardCount;
  private volatile @Nullable DatagramSocket socket;
  private long offsetNanos;
  private long maxErrorNanos;

  ClockSync(int shardCount, RunClock clock) {
    this.clock = clock;
    this.shardCount = shardCount;
  }

  /** Answers requests on a free port of {@code address}, and returns {@code HOST:PORT}. */
  String startServer(InetAddress address) throws SocketException {
    DatagramSocket server = new DatagramSocket(0, address);
    socket = server;
    startThread(
        () -> {
          while (!server.isClosed()) {
            answerRequest(server);
          }
        });
    return address.getHostAddress() + ":" + server.getLocalPort();
  }

  /** Sets the clock from {@code knownBounds} and one round, and corrects its drift until closed. */
  void startClient(String serverAddress, OffsetBounds knownBounds) throws SocketException {
    DatagramSocket client = new DatagramSocket();
    socket = client;
    client.setSoTimeout(REPLY_TIMEOUT_MILLIS);
    client.connect(Addresses.parseAddress(serverAddress));
    OffsetBounds initialBounds = narrowBounds(knownBounds);
    synchronized (this) {
      offsetNanos = initialBounds.getMidpointNanos();
      correctClock(initialBounds);
    }
    startThread(
        () -> {
          while (!client.isClosed()) {
            OffsetBounds bounds = runRound(OffsetBounds.UNKNOWN, LOAD_INTERVAL_NANOS_PER_SHARD);
            if (!bounds.equals(OffsetBounds.UNKNOWN)) {
              correctClock(bounds);
            }
          }
        });
  }

  /** Returns {@code bounds} with the samples of one round, or unchanged if no reply arrives. */
  OffsetBounds narrowBounds(OffsetBounds bounds) {
    return runRound(bounds, IDLE_INTERVAL_NANOS_PER_SHARD);
  }

  private OffsetBounds runRound(OffsetBounds bounds, long intervalNanosPerShard) {
    long intervalNanos = Math.max(MIN_SAMPLE_INTERVAL_NANOS, shardCount * intervalNanosPerShard);
    int sampleCount =
        Math.clamp(
            TOTAL_SAMPLES_PER_ROUND / shardCount, MIN_SAMPLES_PER_ROUND, MAX_SAMPLES_PER_ROUND);
    DatagramSocket client = requireNonNull(socket);
    ByteBuffer datagram = ByteBuffer.allocate(2 * Long.BYTES);
    int lossCount = 0;
    for (int i = 0; i < sampleCount && lossCount < MAX_LOSSES_PER_ROUND; i++) {
      // Shards that one message has released would otherwise all ask at the same moments.
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * intervalNanos));
      try {
        DatagramPacket packet = new DatagramPacket(datagram.array(), datagram.capacity());
        datagram.putLong(0, System.nanoTime());
        client.send(packet);
        client.receive(packet);
        bounds =
            bounds.addSample(datagram.getLong(0), datagram.getLong(Long.BYTES), System.nanoTime());
      } catch (IOException _) {
        lossCount++;
      }
    }
    return bounds;
  }

  /** Moves the clock no further than into {@code bounds}, so a slow round adds no error. */
  synchronized void correctClock(OffsetBounds bounds) {
    maxErrorNanos = Math.max(maxErrorNanos, bounds.getMaxErrorNanos(offsetNanos));
    offsetNanos = bounds.clampOffset(offsetNanos);
    clock.setOffsetNanos(offsetNanos);
  }

  /** Returns the highest bound of the clock's error in any round. */
  synchronized double getErrorMillis() {
    return (double) maxErrorNanos / 1e6;
  }

  private static void answerRequest(DatagramSocket server) {
    ByteBuffer datagram = ByteBuffer.allocate(2 * Long.BYTES);
    DatagramPacket packet = new DatagramPacket(datagram.array(), datagram.capacity());
    try {
      server.receive(packet);
      datagram.putLong(Long.BYTES, System.nanoTime());
      server.send(packet);
    } catch (IOException _) {
      // The requester counts a loss, or the socket is closed.
    }
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().name("bench-clock").daemon().start(task);
  }

  @Override
  public void close() {
    DatagramSocket opened = socket;
    if (opened != null) {
      opened.close();
    }
  }
}
