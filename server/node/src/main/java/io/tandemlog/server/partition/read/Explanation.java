package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.messages.StreamMessages.ExplainResult;
import io.tandemlog.server.messages.StreamMessages.Subscriber;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Describes a stream for the {@code explain} command, as its partition's leader sees it. */
public final class Explanation {
  private Explanation() {}

  public static ExplainResult describeStream(
      Stream stream, ClusterView cluster, CommitDriver commits) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("first_offset", stream.getFirstOffset());
    json.put("next_offset", stream.getNextOffset());
    json.put("deleted", stream.isDeleted());
    json.put("closed", stream.isClosed());
    json.put("unpublished_transactions", stream.getOverlay().getPendingCount());
    PendingWrite blocker = stream.getFirstPending();
    if (blocker == null) {
      json.putNull("blocked_by");
    } else {
      describeBlocker(json.putObject("blocked_by"), blocker, cluster, commits);
    }
    List<Subscriber> subscribers = new ArrayList<>();
    for (int i = 0; i < stream.getSubscriberCount(); i++) {
      subscribers.add(new Subscriber(stream.getSubscriberNode(i), stream.getSubscriberLoopMask(i)));
    }
    return new ExplainResult(json, subscribers);
  }

  private static void describeBlocker(
      ObjectNode json, PendingWrite blocker, ClusterView cluster, CommitDriver commits) {
    int[] missingVoters = commits.findMissingVoters(blocker);
    json.put("transaction", blocker.transaction.toString());
    json.put(
        "age_ms",
        Math.max(0, cluster.getClusterMicros() - commits.getSubmitMicros(blocker)) / 1000);
    Arrays.stream(missingVoters).forEach(json.putArray("waiting_for_partitions")::add);
    int[] leaderless =
        Arrays.stream(missingVoters)
            .filter(peer -> cluster.getLeader(peer) == ClusterView.NO_NODE)
            .toArray();
    String reason;
    if (leaderless.length > 0) {
      reason = "partitions " + Arrays.toString(leaderless) + " have no reachable leader";
    } else if (missingVoters.length > 0) {
      reason = "partitions " + Arrays.toString(missingVoters) + " have not voted";
    } else {
      reason = "its rows are being replicated";
    }
    json.put("reason", reason);
  }
}
