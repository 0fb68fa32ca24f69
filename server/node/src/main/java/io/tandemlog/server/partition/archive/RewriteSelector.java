package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.replication.api.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Selects the archived chunks whose records must move to a new object: those in an object of the
 * cluster that this one was copied from, and those in an object that also has trimmed records.
 * Immutable.
 */
final class RewriteSelector {
  private final long incarnationId;
  private final Set<Long> sparseIds;
  private final long maxCreatedMicros;
  private final RetentionPolicy policy;

  /** By rule, the highest timestamp that expires within half of the deadline. */
  private final Map<RetentionRule, Long> expiringTimestamps = new HashMap<>();

  /**
   * A sparse object is rewritten once it is half of {@code eraseDeadline} old, which bounds how
   * often a record moves. Records that expire within the other half stay.
   */
  RewriteSelector(
      ClusterView cluster, Replica replica, List<Long> sparseIds, Duration eraseDeadline) {
    long marginMicros = TimeUnit.MICROSECONDS.convert(eraseDeadline) / 2;
    this.sparseIds = Set.copyOf(sparseIds);
    incarnationId = cluster.getCluster().incarnationId();
    maxCreatedMicros = cluster.getClusterMicros() - marginMicros;
    policy = cluster.getRetentionPolicy();
    for (RetentionRule rule : policy.rules()) {
      if (rule.maxAgeMicros() > 0) {
        expiringTimestamps.put(
            rule, replica.getExpiredTimestamp(Math.max(0, rule.maxAgeMicros() - marginMicros)));
      }
    }
  }

  boolean isDue(StreamName name, IndexChunk chunk) {
    if (!chunk.isArchived()) {
      return false;
    }
    ArchivedObject object = chunk.getObject();
    return object.getIncarnationId() != incarnationId
        || (sparseIds.contains(object.getId())
            && object.getCreatedMicros() <= maxCreatedMicros
            && chunk.getTimestamp(chunk.getEndOffset() - 1)
                > expiringTimestamps.getOrDefault(policy.findMatchingRule(name.toString()), 0L));
  }
}
