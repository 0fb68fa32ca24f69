package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks the controller's leader whether this node has the latest metadata. Any unknown token causes
 * a check, so one query is outstanding at a time, and the callers that arrive meanwhile share the
 * next.
 */
public final class MetadataFreshness implements TokenAuthenticator.FreshnessCheck {
  /** The body is a query id, which the answer repeats. */
  private static final MessageType<Long> READ_VERSION =
      MessageType.ofLong(MessageId.READ_METADATA_VERSION, Lane.CONTROL);

  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_WAITER_COUNT = 4096;

  private final ControlContext context;
  private final RouteTable routes;
  private final MetadataService metadata;
  private final ControllerService controller;
  private final List<Consumer<Boolean>> nextWaiters = new ArrayList<>();
  private List<Consumer<Boolean>> currentWaiters = List.of();
  private long currentQueryId;

  private record Answer(long queryId, long version) {
    static final MessageType<Answer> TYPE =
        MessageType.of(
            MessageId.METADATA_VERSION,
            Lane.CONTROL,
            input -> new Answer(input.readLong(), input.readLong()),
            (answer, output) -> output.writeLong(answer.queryId).writeLong(answer.version));
  }

  public MetadataFreshness(
      ControlContext context,
      RouteTable routes,
      MetadataService metadata,
      ControllerService controller) {
    this.context = context;
    this.routes = routes;
    this.metadata = metadata;
    this.controller = controller;
    context.messenger().register(READ_VERSION, this::onQuery);
    context.messenger().register(Answer.TYPE, this::onAnswer);
  }

  @Override
  public void checkFreshness(Consumer<Boolean> consumer) {
    context.loop().execute(() -> addWaiter(consumer));
  }

  private void addWaiter(Consumer<Boolean> consumer) {
    if (getLeaderId() == ClusterView.NO_NODE || nextWaiters.size() >= MAX_WAITER_COUNT) {
      consumer.accept(false);
    } else {
      nextWaiters.add(consumer);
      startQuery();
    }
  }

  private int getLeaderId() {
    return routes.getLeader(MessageTargets.CONTROLLER_GROUP);
  }

  private void startQuery() {
    if (currentWaiters.isEmpty() && !nextWaiters.isEmpty()) {
      currentWaiters = List.copyOf(nextWaiters);
      nextWaiters.clear();
      long queryId = context.loop().getRandom().nextLong();
      currentQueryId = queryId;
      context.sendMessage(getLeaderId(), READ_VERSION, queryId);
      context.loop().schedule(TIMEOUT_NANOS, () -> finishQuery(queryId, false));
    }
  }

  private void finishQuery(long queryId, boolean isFresh) {
    if (queryId == currentQueryId) {
      currentWaiters.forEach(waiter -> waiter.accept(isFresh));
      currentWaiters = List.of();
      startQuery();
    }
  }

  private void onQuery(int sourceId, int target, long queryId) {
    Controller leader = controller.findActiveController();
    if (leader != null) {
      leader.readMetadata(
          current ->
              context.sendMessage(sourceId, Answer.TYPE, new Answer(queryId, current.version())));
    }
  }

  private void onAnswer(int sourceId, int target, Answer answer) {
    metadata.onVersionSeen(sourceId, answer.version);
    finishQuery(answer.queryId, metadata.getLatestVersion() >= answer.version);
  }
}
