package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.activity.ActivityScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks nodes for their reports. In a large cluster one member of each group of nodes, its <i>
 * relay</i>, asks the others, so that no node handles a packet for every node. A report that a
 * relay does not deliver is requested directly. See {@code journal/decisions/thousand-nodes.md}.
 */
final class ReportPoller {
  /** The most nodes that are asked without relays, and the size of a relay's group. */
  private static final int MAX_DIRECT_COUNT = 32;

  private static final long RELAY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this time, the groups whose relay has not answered are asked directly. */
  private static final long FALLBACK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final ControlContext context;
  private final ProbeService probes;
  private final Map<Long, Poll> pollsByNumber = new TreeMap<>();
  private long nextNumber;

  private record Request(long pollNumber, ReportScope scope) {
    static final MessageType<Request> TYPE =
        MessageType.of(MessageId.STATUS_REQUEST, Lane.CONTROL, Request::read, Request::write);

    private static Request read(ByteBuf input) {
      return new Request(input.readLong(), ReportScope.read(input));
    }

    private void write(ByteBuf output) {
      scope.write(output.writeLong(pollNumber));
    }
  }

  /** Without {@code includesCounters}, the receiver gets a report whose counters are empty. */
  private record Answer(long pollNumber, NodeReport report, boolean includesCounters) {
    static final MessageType<Answer> TYPE =
        MessageType.of(MessageId.STATUS_REPORT, Lane.CONTROL, Answer::read, Answer::write);

    private static Answer read(ByteBuf input) {
      return new Answer(input.readLong(), NodeReport.read(input), true);
    }

    private void write(ByteBuf output) {
      report.write(output.writeLong(pollNumber), includesCounters);
    }
  }

  private record RelayRequest(Request request, IntList nodeIds) {
    static final MessageType<RelayRequest> TYPE =
        MessageType.of(
            MessageId.STATUS_RELAY_REQUEST, Lane.CONTROL, RelayRequest::read, RelayRequest::write);

    private static RelayRequest read(ByteBuf input) {
      return new RelayRequest(Request.read(input), NodeIds.read(input));
    }

    private void write(ByteBuf output) {
      request.write(output);
      NodeIds.write(output, nodeIds);
    }
  }

  private record RelayAnswer(long pollNumber, Map<Integer, NodeReport> reports) {
    static final MessageType<RelayAnswer> TYPE =
        MessageType.of(
            MessageId.STATUS_RELAY_REPORTS, Lane.CONTROL, RelayAnswer::read, RelayAnswer::write);

    private static RelayAnswer read(ByteBuf input) {
      RelayAnswer answer = new RelayAnswer(input.readLong(), new TreeMap<>());
      for (int count = Wire.readLength(input); count > 0; count--) {
        answer.reports.put(Wire.readVarintAsInt(input), NodeReport.read(input));
      }
      return answer;
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(pollNumber), reports.size());
      reports.forEach(
          (nodeId, report) -> {
            Wire.writeVarint(output, nodeId);
            report.write(output, /* includesCounters= */ true);
          });
    }
  }

  private static final class Poll {
    final Request request;
    final Consumer<Map<Integer, NodeReport>> consumer;
    final BitSet awaitedIds = new BitSet();
    final Map<Integer, NodeReport> reports = new TreeMap<>();

    /** The groups that have not been asked directly. */
    final Map<Integer, IntList> groupsByRelay = new TreeMap<>();

    Poll(Request request, Consumer<Map<Integer, NodeReport>> consumer) {
      this.request = request;
      this.consumer = consumer;
    }
  }

  /** {@code reporter} passes this node's report to its second argument, on loop 0. */
  ReportPoller(
      ControlContext context,
      ProbeService probes,
      BiConsumer<ActivityScope, Consumer<NodeReport>> reporter) {
    this.context = context;
    this.probes = probes;
    // A relay's answer to an earlier process of this node must match no poll.
    nextNumber = context.getNanos();
    Messenger messenger = context.messenger();
    messenger.register(
        Request.TYPE,
        (sourceId, _, request) ->
            reporter.accept(
                request.scope.activity(),
                report ->
                    context.sendMessage(
                        sourceId,
                        Answer.TYPE,
                        new Answer(request.pollNumber, report, request.scope.includesCounters()))));
    messenger.register(
        Answer.TYPE,
        (sourceId, _, answer) ->
            onReports(sourceId, answer.pollNumber, Map.of(sourceId, answer.report)));
    messenger.register(RelayRequest.TYPE, (sourceId, _, relay) -> onRelayRequest(sourceId, relay));
    messenger.register(
        RelayAnswer.TYPE,
        (sourceId, _, answer) -> onReports(sourceId, answer.pollNumber, answer.reports));
  }

  /**
   * Passes the reports of those of {@code nodeIds} that are up and answer within {@code
   * timeoutNanos} to {@code consumer}. Each is created after this call.
   */
  void pollReports(
      Collection<Integer> nodeIds,
      ReportScope scope,
      long timeoutNanos,
      Consumer<Map<Integer, NodeReport>> consumer) {
    Poll poll = new Poll(new Request(nextNumber++, scope), consumer);
    pollsByNumber.put(poll.request.pollNumber, poll);
    nodeIds.stream().filter(probes::isUp).forEach(poll.awaitedIds::set);
    IntList upIds = IntArrayList.toList(poll.awaitedIds.stream());
    if (upIds.size() <= MAX_DIRECT_COUNT) {
      requestMissingReports(poll, upIds);
    } else {
      requestThroughRelays(poll, upIds);
    }
    context.loop().schedule(timeoutNanos, () -> onTimeout(poll));
    finishIfComplete(poll);
  }

  void onSessionLost(int nodeId) {
    for (Poll poll : List.copyOf(pollsByNumber.values())) {
      poll.awaitedIds.clear(nodeId);
      bypassRelay(poll, nodeId);
      finishIfComplete(poll);
    }
  }

  private void requestThroughRelays(Poll poll, IntList nodeIds) {
    for (int start = 0; start < nodeIds.size(); start += MAX_DIRECT_COUNT) {
      IntList group = nodeIds.subList(start, Math.min(nodeIds.size(), start + MAX_DIRECT_COUNT));
      int relayId = group.getInt(context.loop().getRandom().nextInt(group.size()));
      poll.groupsByRelay.put(relayId, group);
      context.sendMessage(relayId, RelayRequest.TYPE, new RelayRequest(poll.request, group));
    }
    context.loop().schedule(FALLBACK_NANOS, () -> bypassSilentRelays(poll));
  }

  private void bypassSilentRelays(Poll poll) {
    for (int relayId : List.copyOf(poll.groupsByRelay.keySet())) {
      context.counters().increment("cluster.status_relay_bypassed");
      bypassRelay(poll, relayId);
    }
  }

  private void bypassRelay(Poll poll, int relayId) {
    requestMissingReports(poll, poll.groupsByRelay.getOrDefault(relayId, IntList.of()));
    poll.groupsByRelay.remove(relayId);
  }

  private void requestMissingReports(Poll poll, IntList nodeIds) {
    nodeIds
        .intStream()
        .filter(poll.awaitedIds::get)
        .forEach(nodeId -> context.sendMessage(nodeId, Request.TYPE, poll.request));
  }

  private void onRelayRequest(int sourceId, RelayRequest relay) {
    pollReports(
        relay.nodeIds,
        relay.request.scope,
        RELAY_TIMEOUT_NANOS,
        reports ->
            context.sendMessage(
                sourceId, RelayAnswer.TYPE, new RelayAnswer(relay.request.pollNumber, reports)));
  }

  private void onReports(int sourceId, long pollNumber, Map<Integer, NodeReport> reports) {
    Poll poll = pollsByNumber.get(pollNumber);
    if (poll != null) {
      poll.reports.putAll(reports);
      reports.keySet().forEach(poll.awaitedIds::clear);
      bypassRelay(poll, sourceId);
      finishIfComplete(poll);
    }
  }

  /** Random probes need long to find a silent node among many, and each poll would wait for it. */
  private void onTimeout(Poll poll) {
    poll.awaitedIds.stream().forEach(probes::checkNode);
    poll.awaitedIds.clear();
    finishIfComplete(poll);
  }

  private void finishIfComplete(Poll poll) {
    if (poll.awaitedIds.isEmpty() && pollsByNumber.remove(poll.request.pollNumber) != null) {
      poll.consumer.accept(poll.reports);
    }
  }
}
