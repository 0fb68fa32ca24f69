package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One loop's requests to partition leaders. A request waits while its partition has no leader or
 * the session is congested, and is sent again after a route reset or a retryable error.
 */
public final class UpstreamRequests {
  /** Keeps a burst, such as a million resubscriptions, from stalling the loop or filling a lane. */
  private static final int MAX_SENDS_PER_ITERATION = 2048;

  private static final long BURST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_LEVEL = 5;

  private final LoopContext context;
  private final Int2ObjectOpenHashMap<Route> routes = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Route> readyRoutes = new ArrayDeque<>();
  private long nextToken;
  private long seenTimestamp;
  private boolean isSendScheduled;

  private static final class Route {
    final int partitionId;
    final Long2ObjectLinkedOpenHashMap<UpstreamRequest<?, ?>> unsent =
        new Long2ObjectLinkedOpenHashMap<>(2);
    final Long2ObjectLinkedOpenHashMap<UpstreamRequest<?, ?>> sent =
        new Long2ObjectLinkedOpenHashMap<>(2);
    boolean isReady;

    Route(int partitionId) {
      this.partitionId = partitionId;
    }

    @Nullable UpstreamRequest<?, ?> findRequest(long token) {
      UpstreamRequest<?, ?> request = sent.get(token);
      return request != null ? request : unsent.get(token);
    }
  }

  public UpstreamRequests(LoopContext context) {
    this.context = context;
    // A random start keeps a late response to an earlier process from matching a new request.
    nextToken = context.loop().getRandom().nextLong();
    context.messenger().register(Response.TYPE, (_, _, response) -> onResponse(response));
    context
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onRouteReset(int partitionId) {
                resendAll(partitionId);
              }

              @Override
              public void onPartitionsRetired(IntList retiredIds) {
                retiredIds.intStream().forEach(id -> reportRetirement(id));
              }
            });
  }

  /**
   * Returns a timestamp at or above that of every change that a result has revealed to this loop.
   */
  public long getSeenTimestamp() {
    return seenTimestamp;
  }

  /** {@code timestamp} must come from a partition, never from a client. */
  public void observeTimestamp(long timestamp) {
    seenTimestamp = Math.max(seenTimestamp, timestamp);
  }

  public void submit(UpstreamRequest<?, ?> request) {
    request.token = nextToken++;
    Route route = routes.computeIfAbsent(request.partitionId, Route::new);
    route.unsent.put(request.token, request);
    markReady(route);
  }

  /** Sends a request to one replica first. If it is repeated, it goes to the leader. */
  public void submitTo(int nodeId, UpstreamRequest<?, ?> request) {
    request.token = nextToken++;
    send(routes.computeIfAbsent(request.partitionId, Route::new), nodeId, request);
  }

  /** Forgets a submitted request, if it is unanswered. */
  public void cancel(UpstreamRequest<?, ?> request) {
    Route route = routes.get(request.partitionId);
    if (route != null) {
      route.sent.remove(request.token);
      route.unsent.remove(request.token);
      if (route.sent.isEmpty() && route.unsent.isEmpty()) {
        routes.remove(request.partitionId);
      }
    }
  }

  private void onResponse(Response response) {
    observeTimestamp(response.clockMicros());
    int partitionId = response.partitionId();
    long token = response.token();
    ErrorDetail error = response.error();
    if (error != null && error.code().isRetryable()) {
      context.counters().increment("gateway.request_retried");
      Route route = routes.get(partitionId);
      UpstreamRequest<?, ?> refused = route == null ? null : route.sent.get(token);
      if (refused != null && !refused.tryHandleRefusal(error)) {
        context
            .loop()
            .schedule(computeRetryDelayNanos(refused, error), () -> resend(partitionId, token));
      }
      return;
    }
    Route route = routes.get(partitionId);
    UpstreamRequest<?, ?> request = route == null ? null : route.findRequest(token);
    if (request != null && error != null) {
      cancel(request);
      request.onError(error);
    } else if (request != null) {
      completeRequest(request, response.result());
    }
  }

  /**
   * Refusals for overload back off, with jitter. At a fixed delay, thousands of requests arrive
   * together again, and their refusals alone keep the session congested.
   */
  private long computeRetryDelayNanos(UpstreamRequest<?, ?> request, ErrorDetail error) {
    if (error.code() != ErrorCode.OVERLOADED) {
      return RETRY_DELAY_NANOS;
    }
    long maxDelayNanos = RETRY_DELAY_NANOS << Math.min(request.overloadCount++, MAX_BACKOFF_LEVEL);
    return context.loop().getRandom().nextLong(maxDelayNanos / 2, maxDelayNanos);
  }

  /** After a malformed result the request stays outstanding, so the session's reset repeats it. */
  private <R> void completeRequest(UpstreamRequest<?, R> request, ByteBuf encodedResult) {
    R result = request.type.resultDecoder().decode(encodedResult);
    request.checkResult(result);
    cancel(request);
    request.onResult(result);
  }

  private void resend(int partitionId, long token) {
    Route route = routes.get(partitionId);
    UpstreamRequest<?, ?> request = route == null ? null : route.sent.remove(token);
    if (route != null && request != null) {
      route.unsent.put(token, request);
      markReady(route);
    }
  }

  private void reportRetirement(int partitionId) {
    Route route = routes.get(partitionId);
    if (route != null) {
      List<UpstreamRequest<?, ?>> requests = new ArrayList<>(route.sent.values());
      requests.addAll(route.unsent.values());
      requests.forEach(UpstreamRequest::onPartitionRetired);
    }
  }

  private void resendAll(int partitionId) {
    Route route = routes.get(partitionId);
    if (route != null) {
      while (!route.sent.isEmpty()) {
        UpstreamRequest<?, ?> request = route.sent.removeLast();
        // A late answer from the former leader must not count: a subscription there is worthless.
        request.token = nextToken++;
        route.unsent.putAndMoveToFirst(request.token, request);
      }
      markReady(route);
    }
  }

  private void markReady(Route route) {
    if (!route.isReady) {
      route.isReady = true;
      readyRoutes.add(route);
    }
    if (!isSendScheduled) {
      isSendScheduled = true;
      context.loop().deferWork(this::sendReady);
    }
  }

  private void sendReady() {
    int quota = Math.max(16, MAX_SENDS_PER_ITERATION / Math.max(1, readyRoutes.size()));
    for (int remaining = readyRoutes.size(); remaining > 0; remaining--) {
      Route route = readyRoutes.remove();
      if (!context.cluster().getPartitions().containsId(route.partitionId)) {
        // A request of several steps keeps the ids of the map with which it began.
        route.isReady = false;
        context.loop().execute(() -> reportRetirement(route.partitionId));
        continue;
      }
      int nodeId = context.cluster().getLeader(route.partitionId);
      // Without a leader the route sleeps until its reset.
      route.isReady = nodeId != ClusterView.NO_NODE && !sendRequests(route, nodeId, quota);
      if (route.isReady) {
        readyRoutes.add(route);
      }
    }
    isSendScheduled = !readyRoutes.isEmpty();
    if (isSendScheduled) {
      context.loop().schedule(BURST_DELAY_NANOS, this::sendReady);
    }
  }

  /** Returns whether all were sent. */
  private boolean sendRequests(Route route, int nodeId, int quota) {
    for (int i = 0; i < quota && !route.unsent.isEmpty(); i++) {
      if (context.messenger().isCongested(nodeId, Lane.DELIVERY)) {
        return false;
      }
      send(route, nodeId, route.unsent.removeFirst());
    }
    return route.unsent.isEmpty();
  }

  private <B> void send(Route route, int nodeId, UpstreamRequest<B, ?> request) {
    route.sent.put(request.token, request);
    context
        .messenger()
        .send(
            nodeId,
            route.partitionId,
            request.type.messageType(),
            new RequestType.Request<>(
                context.loop().getIndex(), request.token, request.createBody()));
  }
}
