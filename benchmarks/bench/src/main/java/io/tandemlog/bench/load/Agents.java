package io.tandemlog.bench.load;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.RecordIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The agents of one shard: their hosts, and the follows of their own streams. Once the load runs,
 * only the timeline's thread changes them.
 */
final class Agents {
  private static final long CHURN_INTERVAL_MICROS = 10_000;

  // A new agent opens its follow before others learn its name. A retired one reads what is in
  // flight.
  private static final long OPEN_AHEAD_MICROS = 100_000;
  private static final long CLOSE_DELAY_MICROS = 2_000_000;

  private final RunContext context;
  private final Workload.Agents settings;
  private final Map<Integer, AgentHost> hostsByClient = new TreeMap<>();
  private final Map<Integer, CheckedFollow.RecordListener> listenersByClient = new HashMap<>();
  private final @Nullable CheckedFollow[] followsByStream;
  private final List<PartialReport.FaultEvent> crashEvents = new CopyOnWriteArrayList<>();
  private int openedStreamCount;
  private int retiredStreamCount;

  Agents(RunContext context) {
    this.context = context;
    settings = context.workload.agents();
    followsByStream = new CheckedFollow[context.population.getStreamCount()];
    for (int clientIndex = 0; clientIndex < settings.clientCount(); clientIndex++) {
      if (context.settings.shard().ownsClient(clientIndex)) {
        AgentHost host = new AgentHost(context, clientIndex);
        hostsByClient.put(clientIndex, host);
        listenersByClient.put(
            clientIndex, (recordId, timestamp) -> recordDelivery(host, recordId, timestamp));
      }
    }
  }

  List<AgentHost> getHosts() {
    return List.copyOf(hostsByClient.values());
  }

  /** Returns the follow of a stream's own agent, if it is on this shard and has one. */
  @Nullable CheckedFollow getFollow(int stream) {
    return followsByStream[stream];
  }

  boolean isRetired(int stream) {
    return stream < retiredStreamCount;
  }

  List<PartialReport.FaultEvent> getCrashEvents() {
    return crashEvents;
  }

  private void recordDelivery(AgentHost host, long recordId, long timestamp) {
    host.recordSeenTimestamp(timestamp);
    if (!RecordIds.isReceipt(recordId)
        && !host.isCrashing()
        && !context.isCrashingClient(RecordIds.getClientIndex(recordId))) {
      context.metrics.recordDelivery(recordId, context.clock.getMicros());
    }
  }

  void openInitialFollows() {
    openFollowsBelow(settings.count());
  }

  private void openFollowsBelow(int streamCount) {
    for (; openedStreamCount < streamCount; openedStreamCount++) {
      int clientIndex = context.population.getClientIndex(openedStreamCount);
      AgentHost host = hostsByClient.get(clientIndex);
      if (host != null && settings.followOwnStream()) {
        CheckedFollow follow =
            new CheckedFollow(
                context, openedStreamCount, requireNonNull(listenersByClient.get(clientIndex)));
        followsByStream[openedStreamCount] = follow;
        DriverClient client = host.getClient();
        if (client != null) {
          follow.open(client, 0, DriverClient.UNLIMITED);
        }
      }
    }
  }

  void scheduleEvents(Timeline timeline) {
    if (settings.newAgentsPerSecond() > 0) {
      timeline.scheduleRepeating(0, CHURN_INTERVAL_MICROS, this::replaceAgents);
    }
    for (Fault fault : context.workload.faults()) {
      for (int clientIndex : context.getCrashedClients(fault)) {
        AgentHost host = hostsByClient.get(clientIndex);
        if (host != null) {
          timeline.schedule(fault.startMicros(), () -> crashClient(host, fault));
          timeline.schedule(fault.getEndMicros(), () -> restartClient(host));
        }
      }
    }
  }

  private void replaceAgents() {
    long nowMicros = context.clock.getMicros();
    int createdCount = context.population.getReplacementCount(nowMicros + OPEN_AHEAD_MICROS);
    openFollowsBelow(Math.min(followsByStream.length, settings.count() + createdCount));
    int retiredCount =
        Math.min(
            context.population.getReplacementCount(nowMicros - CLOSE_DELAY_MICROS),
            followsByStream.length - settings.count());
    for (; retiredStreamCount < retiredCount; retiredStreamCount++) {
      CheckedFollow follow = followsByStream[retiredStreamCount];
      if (follow != null) {
        follow.close();
      }
    }
  }

  private void crashClient(AgentHost host, Fault fault) {
    DriverClient client = host.getClient();
    if (client != null) {
      host.setClient(null);
      client.crash();
      getActiveFollows(host).forEach(CheckedFollow::finishCheck);
      crashEvents.add(
          PartialReport.FaultEvent.create(
              fault, context.clock.getSeconds(), List.of(host.getClientIndex()), null));
    }
  }

  private void restartClient(AgentHost host) {
    if (host.getClient() == null) {
      DriverClient client = context.createAgentClient(host.getClientIndex());
      for (CheckedFollow follow : getActiveFollows(host)) {
        follow.open(client, Math.max(0, follow.getNextOffset()), DriverClient.UNLIMITED);
      }
      host.setClient(client);
    }
  }

  private List<CheckedFollow> getActiveFollows(AgentHost host) {
    List<CheckedFollow> follows = new ArrayList<>();
    for (int stream = retiredStreamCount; stream < openedStreamCount; stream++) {
      CheckedFollow follow = followsByStream[stream];
      if (follow != null && context.population.getClientIndex(stream) == host.getClientIndex()) {
        follows.add(follow);
      }
    }
    return follows;
  }
}
