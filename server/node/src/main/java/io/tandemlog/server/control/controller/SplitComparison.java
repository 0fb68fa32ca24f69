package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.SplitHistory;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import java.util.concurrent.TimeUnit;

/**
 * Compares this node's splits with those of each new leader of the controller. A controller that
 * has lost entries can lack a split, or can have used this node's metadata versions for other
 * changes. Both then get the union. See {@code journal/decisions/splits-after-recovery.md}.
 */
public final class SplitComparison {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The body is the request's {@code controllerTerm}. */
  private static final MessageType<Long> SPLITS_EQUAL =
      MessageType.ofLong(MessageId.SPLITS_EQUAL, Lane.CONTROL);

  private final ControlContext context;
  private final RouteTable routes;
  private final ControllerService controller;
  private long comparedTerm;
  private long nextRequestNanos;

  private record Request(long controllerTerm, long metadataVersion, SplitHistory history) {
    static final MessageType<Request> TYPE =
        MessageType.of(MessageId.COMPARE_SPLITS, Lane.CONTROL, Request::read, Request::write);

    private static Request read(ByteBuf input) {
      return new Request(input.readLong(), input.readLong(), SplitHistory.read(input));
    }

    private void write(ByteBuf output) {
      history.write(output.writeLong(controllerTerm).writeLong(metadataVersion));
    }
  }

  public SplitComparison(ControlContext context, RouteTable routes, ControllerService controller) {
    this.context = context;
    this.routes = routes;
    this.controller = controller;
    nextRequestNanos = context.getNanos();
    controller.registerRequest(Request.TYPE, this::onRequest);
    context.messenger().register(SPLITS_EQUAL, (_, _, term) -> comparedTerm = term);
  }

  public void onTick() {
    long term = routes.getTerm(MessageTargets.CONTROLLER_GROUP);
    if (term != comparedTerm && context.getNanos() - nextRequestNanos >= 0) {
      nextRequestNanos = context.getNanos() + RETRY_NANOS;
      ClusterMetadata known = controller.getKnownMetadata();
      controller.sendRequest(
          Request.TYPE, new Request(term, known.version(), SplitHistory.of(known.partitions())));
    }
  }

  private void onRequest(Controller leader, int sourceId, Request request) {
    ClusterMetadata metadata = leader.getMetadata();
    if (request.history.equals(SplitHistory.of(metadata.partitions()))) {
      context.sendMessage(sourceId, SPLITS_EQUAL, request.controllerTerm);
    } else if (request.metadataVersion == metadata.version()) {
      // At different versions, the next delta can still remove the difference.
      context.counters().increment("controller.splits_merged");
      leader.mergeSplits(sourceId, request.history);
    }
  }
}
