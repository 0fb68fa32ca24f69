package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the {@link HashRule} of an upgraded cluster, at the controller's leader on loop 0. Until
 * then gateways refuse every name with a placement key, so no partition's answer can become false.
 */
public final class HashRuleDecider {
  private static final Logger LOGGER = LoggerFactory.getLogger(HashRuleDecider.class);
  private static final long UNDECIDED_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A recovery of the controller can lose the decision. The next one has the same result. */
  private static final long DECIDED_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final PolicyStore store;
  private final Set<Query> unansweredQueries = new LinkedHashSet<>();
  private boolean hasSentQueries;
  private boolean hasMisplacedName;

  public HashRuleDecider(LoopContext context, UpstreamRequests upstream, PolicyStore store) {
    this.context = context;
    this.upstream = upstream;
    this.store = store;
  }

  public void start() {
    onTick();
  }

  private void onTick() {
    PartitionMap partitions = context.cluster().getPartitions();
    boolean isUndecided = partitions.getHashRule() == HashRule.UNDECIDED;
    context.loop().schedule(isUndecided ? UNDECIDED_TICK_NANOS : DECIDED_TICK_NANOS, this::onTick);
    if (!isUndecided || store.getLeaderPolicy() == null) {
      unansweredQueries.forEach(upstream::cancel);
      unansweredQueries.clear();
      hasSentQueries = false;
      hasMisplacedName = false;
    } else if (!hasSentQueries) {
      hasSentQueries = true;
      partitions
          .getIds()
          .forEach(id -> unansweredQueries.add(new Query(id, partitions.getRange(id))));
      unansweredQueries.forEach(upstream::submit);
    } else if (hasMisplacedName || unansweredQueries.isEmpty()) {
      store.replaceHashRule(
          HashRule.UNDECIDED, hasMisplacedName ? HashRule.WHOLE_NAME : HashRule.PLACEMENT_KEY);
    }
  }

  private final class Query extends UpstreamRequest<HashRange, String> {
    private final HashRange range;

    Query(int partitionId, HashRange range) {
      super(partitionId, MisplacedNameFinder.REQUEST);
      this.range = range;
    }

    @Override
    protected HashRange createBody() {
      return range;
    }

    @Override
    protected void onResult(String name) {
      unansweredQueries.remove(this);
      if (!name.isEmpty() && !hasMisplacedName) {
        hasMisplacedName = true;
        LOGGER.warn(
            "This cluster will ignore placement keys, because an earlier release has placed \"{}\" by its whole name",
            name);
      }
    }
  }
}
