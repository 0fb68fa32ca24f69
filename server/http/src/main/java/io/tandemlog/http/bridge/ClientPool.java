package io.tandemlog.http.bridge;

import io.tandemlog.client.Compression;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.node.runtime.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one HTTP thread. Requests of equal {@link Caller}s share one, so that their
 * commits are batched. A read or a follow has its own, whose flow control is that of its socket.
 */
public final class ClientPool {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final ErrorDetail UNUSED =
      ErrorDetail.of(ErrorCode.CLIENT_CLOSED, "the client is no longer used");

  private final Server server;
  private final ScheduledExecutorService executor;
  private final Quota exclusiveQuota;
  private final Quota sharedQuota;
  private final int maxUnusedCount;
  private final Quota recordQuota;
  private final AtomicLong seenTimestamp;
  private final Quota commitQuota;
  private final Compression compression;
  private final Map<Caller, BridgedClient> sharedClients = new HashMap<>();
  private final Set<BridgedClient> openClients = new HashSet<>();

  /** The clients of reads whose response has not started, oldest first. */
  private final Set<BridgedClient> preemptibleClients = new LinkedHashSet<>();

  /** The shared clients without a running request, in the order of their last use. */
  private final SequencedSet<BridgedClient> unusedClients = new LinkedHashSet<>();

  private boolean isIdleCheckScheduled;

  /** The settings of a client that a request chooses. */
  public record Caller(String credential, boolean failsFast) {}

  public ClientPool(
      Server server,
      ScheduledExecutorService executor,
      Quota exclusiveQuota,
      Quota sharedQuota,
      int maxUnusedCount,
      Quota recordQuota,
      AtomicLong seenTimestamp,
      Quota commitQuota,
      Compression compression) {
    this.compression = compression;
    this.server = server;
    this.executor = executor;
    this.exclusiveQuota = exclusiveQuota;
    this.sharedQuota = sharedQuota;
    this.maxUnusedCount = maxUnusedCount;
    this.recordQuota = recordQuota;
    this.seenTimestamp = seenTimestamp;
    this.commitQuota = commitQuota;
  }

  /**
   * Returns the shared client of {@code caller}, for a later {@link #release} call. Only the limit
   * on connections bounds those in use, because their requests can wait for a whole outage.
   */
  public BridgedClient acquireShared(Caller caller) {
    BridgedClient client = sharedClients.get(caller);
    if (client == null) {
      client = createSharedClient(caller);
    }
    unusedClients.remove(client);
    client.userCount++;
    return client;
  }

  /** Returns a client for a later {@link #release} call, or null if the quota is used up. */
  public @Nullable BridgedClient acquireForRead(Caller caller) {
    if (exclusiveQuota.getUsedAmount() >= exclusiveQuota.getLimit()) {
      preemptClient();
    }
    if (!exclusiveQuota.tryAcquire(1)) {
      return null;
    }
    BridgedClient client = createClient(caller, /* isExclusive= */ true);
    preemptibleClients.add(client);
    client.whenClosed(
        _ -> {
          preemptibleClients.remove(client);
          exclusiveQuota.release(1);
        });
    client.userCount++;
    return client;
  }

  /** Returns an exclusive client that counts against no quota, for a later {@link #release}. */
  public BridgedClient acquireForViewer(Caller caller) {
    BridgedClient client = createClient(caller, /* isExclusive= */ true);
    client.userCount++;
    return client;
  }

  public void release(BridgedClient client) {
    client.userCount--;
    client.lastUseNanos = System.nanoTime();
    // A shared client learns late that the node has joined a cluster, so the next caller gets a new
    // one.
    if (client.isExclusive() || (client.userCount == 0 && !client.isClusterInitialized())) {
      client.close(UNUSED);
    } else if (client.userCount == 0 && openClients.contains(client)) {
      unusedClients.add(client);
      if (unusedClients.size() > maxUnusedCount) {
        closeUnusedClient();
      }
      scheduleIdleCheck();
    }
  }

  public void preventPreemption(BridgedClient client) {
    preemptibleClients.remove(client);
  }

  /**
   * Ends a call that still waits for its start, so that calls to an unavailable partition cannot
   * hold all clients. The oldest quarter is exempt, so that some calls finish under overload.
   */
  private void preemptClient() {
    preemptibleClients.stream()
        .skip(Math.ceilDiv(preemptibleClients.size(), 4))
        .findFirst()
        .ifPresent(client -> client.close(exclusiveQuota.createError()));
  }

  /** Gives up timed-out commits only if every unused client has some. */
  private void closeUnusedClient() {
    unusedClients.stream()
        .filter(client -> client.getPendingCommitCount().get() == 0)
        .findFirst()
        .orElseGet(unusedClients::getFirst)
        .close(UNUSED);
  }

  public void closeAll(ErrorDetail reason) {
    List.copyOf(openClients).forEach(client -> client.close(reason));
  }

  private BridgedClient createClient(Caller caller, boolean isExclusive) {
    BridgedClient client =
        new BridgedClient(
            server,
            executor,
            caller,
            seenTimestamp,
            commitQuota,
            recordQuota,
            compression,
            isExclusive);
    openClients.add(client);
    client.whenClosed(_ -> openClients.remove(client));
    return client;
  }

  private BridgedClient createSharedClient(Caller caller) {
    BridgedClient client = createClient(caller, /* isExclusive= */ false);
    sharedClients.put(caller, client);
    sharedQuota.forceAcquire(1);
    client.whenClosed(
        _ -> {
          sharedClients.remove(caller, client);
          unusedClients.remove(client);
          sharedQuota.release(1);
        });
    return client;
  }

  private void scheduleIdleCheck() {
    if (!isIdleCheckScheduled && !unusedClients.isEmpty()) {
      isIdleCheckScheduled = true;
      var _ =
          executor.schedule(
              () -> {
                isIdleCheckScheduled = false;
                closeIdleClients();
                scheduleIdleCheck();
              },
              IDLE_TIMEOUT_NANOS,
              TimeUnit.NANOSECONDS);
    }
  }

  private void closeIdleClients() {
    long nowNanos = System.nanoTime();
    for (BridgedClient client : List.copyOf(unusedClients)) {
      if (client.getPendingCommitCount().get() == 0
          && nowNanos - client.lastUseNanos >= IDLE_TIMEOUT_NANOS) {
        client.close(UNUSED);
      }
    }
  }
}
