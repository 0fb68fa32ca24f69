package io.tandemlog.server.retention;

import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.operation.RetentionRule;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.stream.IndexWalk;
import io.tandemlog.server.transaction.EntryWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs a leader's retention passes and logs their trims. A pass sees only checkpointed records, and
 * runs when there is a new checkpoint or new rules, or when records may have aged past a limit.
 */
public final class RetentionEnforcer {
  /** A pause in proportion to a pass's work keeps its share of one core at a few percent. */
  private static final long PAUSE_NANOS_PER_CHUNK = 100_000;

  private static final long MAX_AGE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final LoopContext context;
  private final PartitionState state;
  private final EntryWriter entries;
  private final long intervalNanos;
  private List<RetentionRule> enforcedRules = List.of();
  private long enforcedCheckpointCount;
  private long passNanos;
  private boolean isClosed;

  public RetentionEnforcer(
      LoopContext context, PartitionState state, EntryWriter entries, long intervalNanos) {
    this.context = context;
    this.state = state;
    this.entries = entries;
    this.intervalNanos = intervalNanos;
  }

  public void start() {
    scheduleCheck(0);
  }

  public void close() {
    isClosed = true;
  }

  private void scheduleCheck(long pauseNanos) {
    long jitterNanos = context.loop().getRandom().nextLong(intervalNanos);
    context.loop().schedule(pauseNanos + intervalNanos / 2 + jitterNanos, this::startPassIfDue);
  }

  private void startPassIfDue() {
    if (isClosed) {
      return;
    }
    List<RetentionRule> rules = state.getRetentionRules();
    if (rules.stream().noneMatch(rule -> isDue(rule, rules))) {
      scheduleCheck(0);
      return;
    }
    enforcedRules = rules;
    enforcedCheckpointCount = state.getCheckpointCount();
    passNanos = context.loop().getNanos();
    RetentionPass pass = new RetentionPass(rules, context.cluster().getClusterMicros());
    Runnable selectTrims =
        () -> {
          pass.computeCutoffs(context.cluster().getPartitionCount());
          walk(
              pass,
              createWalk(pass::selectTrims),
              () -> scheduleCheck(pass.getChunkCount() * PAUSE_NANOS_PER_CHUNK));
        };
    if (pass.needsSizes()) {
      walk(pass, createWalk(pass::measureChunk), selectTrims);
    } else {
      selectTrims.run();
    }
  }

  private boolean isDue(RetentionRule rule, List<RetentionRule> rules) {
    if (!rule.hasLimit()) {
      return false;
    }
    boolean hasSizeLimit = rule.maxBytes() > 0 || rule.maxStreamBytes() > 0;
    long ageIntervalNanos =
        Math.min(MAX_AGE_INTERVAL_NANOS, TimeUnit.MICROSECONDS.toNanos(rule.maxAgeMicros() / 10));
    return !rules.equals(enforcedRules)
        || (hasSizeLimit && state.getCheckpointCount() != enforcedCheckpointCount)
        || (rule.maxAgeMicros() > 0 && context.loop().getNanos() - passNanos >= ageIntervalNanos);
  }

  private IndexWalk createWalk(IndexWalk.Visitor visitor) {
    return new IndexWalk(context.store(), state.getPartitionId(), visitor);
  }

  private void walk(RetentionPass pass, IndexWalk walk, Runnable onEnd) {
    context
        .loop()
        .runBlocking(
            NodeLoop.WorkClass.READ,
            walk::visitPage,
            hasMore -> {
              Runnable next = hasMore ? () -> walk(pass, walk, onEnd) : onEnd;
              if (isClosed) {
                return;
              }
              if (!state.getRetentionRules().equals(enforcedRules)) {
                scheduleCheck(0); // The rules changed, so this pass's trims may be unwanted.
              } else if (pass.drainTrims(entries::append)) {
                context.counters().increment("retention.trimmed");
                entries.whenApplied(next);
              } else {
                next.run();
              }
            });
  }
}
