package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.partition.retention.RetentionMessages.Report;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Drives retention from the controller's leader, on loop 0. In each round it polls the partitions'
 * leaders, confirms that the policy is still current, and then permits those that reported to trim.
 *
 * <p>A permit is valid only for the leader whose report preceded the confirmation, and only until
 * its next poll with another version. So once every partition has reported under a version, no
 * present or later leader trims under an older one.
 */
public final class RetentionCoordinator {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Lengthens the interval of a large cluster, so that the rate of messages is bounded. */
  private static final long INTERVAL_NANOS_PER_PARTITION = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int BUCKET_BYTES = 2 * Long.BYTES;

  private final LoopContext context;
  private final PolicyStore store;
  private final long minIntervalNanos;

  /** Bounds the histograms of one round. Further rules that exceed their limit take turns. */
  private final long histogramBudgetBytes;

  /** The partitions that have reported under {@code polledVersion}. */
  private final BitSet confirmedPartitions = new BitSet();

  /** By prefix, the latest cutoffs under {@code polledVersion} of the rules that exceed a limit. */
  private final Map<String, Long> sizeCutoffs = new LinkedHashMap<>();

  private QuotaTotals quotaTotals = new QuotaTotals(RetentionPolicy.EMPTY);
  private @Nullable PendingPoll pendingPoll;
  private long polledVersion = -1;
  private long nextRoundNanos;

  /** The index of the rule whose turn is next, if its size exceeds its limit. */
  private int nextRuleIndex;

  /** A poll of {@code leaderCount} partitions, with their reduced reports by partition id. */
  private record PendingPoll(
      long id,
      long deadlineNanos,
      int leaderCount,
      UnaryOperator<Report> reducer,
      Map<Integer, Report> reports,
      Consumer<Map<Integer, Report>> onFinished) {}

  public RetentionCoordinator(
      LoopContext context, PolicyStore store, long minIntervalNanos, long histogramBudgetBytes) {
    this.histogramBudgetBytes = histogramBudgetBytes;
    this.context = context;
    this.store = store;
    this.minIntervalNanos = minIntervalNanos;
  }

  public void start() {
    context.messenger().register(Report.TYPE, (_, _, report) -> onReport(report));
    onTick();
  }

  /**
   * Returns the highest timestamp that the rule's {@code maxBytes} trims, or 0. Partitions answer
   * at different times, so it counts only the bytes that were in both of a partition's reports: all
   * of those were stored at once, between the two polls.
   */
  static long findSizeCutoff(
      RetentionRule rule, Map<Integer, Report> firstReports, Map<Integer, Report> secondReports) {
    List<SizeHistogram> histograms = new ArrayList<>();
    long newBytes = 0;
    for (Report second : secondReports.values()) {
      Report first = firstReports.get(second.partitionId());
      RuleSize size = second.sizes().get(rule.prefix());
      RuleSize firstSize =
          first != null && first.epoch() == second.epoch()
              ? first.sizes().get(rule.prefix())
              : null;
      if (size != null && firstSize != null && size.addedBytes() >= firstSize.addedBytes()) {
        histograms.add(size.histogram());
        newBytes += size.addedBytes() - firstSize.addedBytes();
      }
    }
    return SizeHistogram.findCutoff(
        histograms, Math.min(rule.maxBytes(), Long.MAX_VALUE - newBytes) + newBytes);
  }

  private void onTick() {
    context.loop().schedule(TICK_NANOS, this::onTick);
    long nowNanos = context.loop().getNanos();
    RetentionPolicy policy = store.getLeaderPolicy();
    if (policy == null || !needsRounds(policy)) {
      pendingPoll = null;
      polledVersion = -1;
    } else if (policy.version() != polledVersion
        || (pendingPoll == null && nowNanos - nextRoundNanos >= 0)) {
      if (policy.version() != polledVersion) {
        polledVersion = policy.version();
        confirmedPartitions.clear();
        sizeCutoffs.clear();
        quotaTotals = new QuotaTotals(policy);
      }
      nextRoundNanos = nowNanos + getIntervalNanos();
      pollTotals(policy);
    } else if (pendingPoll != null && nowNanos - pendingPoll.deadlineNanos >= 0) {
      finishPoll(pendingPoll);
    }
  }

  private long getIntervalNanos() {
    return Math.max(minIntervalNanos, getPartitionIds().size() * INTERVAL_NANOS_PER_PARTITION);
  }

  private IntList getPartitionIds() {
    return context.cluster().getPartitions().getIds();
  }

  private static boolean needsRounds(RetentionPolicy policy) {
    return !policy.isMigrated()
        || !policy.isConfirmed()
        || policy.hasStoredQuota()
        || policy.rules().stream().anyMatch(RetentionRule::hasLimit);
  }

  private void pollTotals(RetentionPolicy policy) {
    long[] totalBytes = new long[policy.rules().size()];
    PolicyStore.StoredBytesListener quotaListener = store.startMeasurement(policy);
    pollPartitions(
        policy,
        getPartitionIds(),
        List.of(),
        report -> {
          for (int i = 0; i < Math.min(totalBytes.length, report.totalBytes().length); i++) {
            totalBytes[i] += report.totalBytes()[i];
          }
          quotaTotals.recordReport(report);
          return report.toCompact();
        },
        reports -> {
          quotaTotals.publishTotals(getPartitionIds(), quotaListener);
          onTotals(policy, reports, totalBytes);
        });
  }

  private void onTotals(RetentionPolicy policy, Map<Integer, Report> reports, long[] totalBytes) {
    if (!policy.isMigrated()) {
      // Release 0.1.0 listed the rules of partition 0. Another partition can have different ones.
      Report report = reports.get(0);
      if (report != null) {
        store.replacePolicy(policy, RetentionPolicy.ofRules(report.legacyRules()));
      }
      return;
    }
    reports.keySet().forEach(confirmedPartitions::set);
    if (!policy.isConfirmed() && getPartitionIds().intStream().allMatch(confirmedPartitions::get)) {
      store.replacePolicy(policy, policy.toConfirmed());
    }

    for (int i = 0; i < totalBytes.length; i++) {
      if (totalBytes[i] <= policy.rules().get(i).maxBytes()) {
        sizeCutoffs.remove(policy.rules().get(i).prefix());
      }
    }
    List<RetentionRule> exceededRules = selectExceededRules(policy, totalBytes);
    if (exceededRules.isEmpty()) {
      sendPermits(policy, reports);
      return;
    }
    List<String> prefixes = exceededRules.stream().map(RetentionRule::prefix).toList();
    pollPartitions(
        policy,
        reports.keySet(),
        prefixes,
        Report::toCompact,
        firstReports ->
            pollPartitions(
                policy,
                firstReports.keySet(),
                prefixes,
                UnaryOperator.identity(),
                secondReports -> {
                  for (RetentionRule rule : exceededRules) {
                    sizeCutoffs.put(
                        rule.prefix(), findSizeCutoff(rule, firstReports, secondReports));
                  }
                  secondReports.replaceAll((_, report) -> report.toCompact());
                  sendPermits(policy, secondReports);
                }));
  }

  /** Returns the next rules that exceed their limit, as far as their histograms fit the budget. */
  private List<RetentionRule> selectExceededRules(RetentionPolicy policy, long[] totalBytes) {
    long ruleBytes =
        (2L * RuleSizes.getResolution(policy) + 1) * BUCKET_BYTES * getPartitionIds().size();
    long maxCount = Math.max(1, histogramBudgetBytes / ruleBytes);
    List<RetentionRule> selected = new ArrayList<>();
    for (int i = 0; i < totalBytes.length && selected.size() < maxCount; i++) {
      int index = nextRuleIndex % totalBytes.length;
      nextRuleIndex = index + 1;
      RetentionRule rule = policy.rules().get(index);
      if (rule.maxBytes() > 0 && totalBytes[index] > rule.maxBytes()) {
        selected.add(rule);
      }
    }
    return selected;
  }

  /** Spreads the permits over the interval, because simultaneous trims would delay commits. */
  private void sendPermits(RetentionPolicy policy, Map<Integer, Report> reports) {
    Map<String, Long> cutoffs = new LinkedHashMap<>(sizeCutoffs);
    store.readPolicy(
        current -> {
          if (current.version() != policy.version()) {
            return;
          }
          long delayNanos = 0;
          for (Report report : reports.values()) {
            context.loop().schedule(delayNanos, () -> sendPermit(report, cutoffs));
            delayNanos += getIntervalNanos() / reports.size();
          }
        });
  }

  private void sendPermit(Report report, Map<String, Long> cutoffs) {
    int leaderId = context.cluster().getLeader(report.partitionId());
    if (leaderId != ClusterView.NO_NODE) {
      RetentionMessages.Permit permit = new RetentionMessages.Permit(report.epoch(), cutoffs);
      context
          .messenger()
          .send(leaderId, report.partitionId(), RetentionMessages.Permit.TYPE, permit);
    }
  }

  private void pollPartitions(
      RetentionPolicy policy,
      Collection<Integer> partitionIds,
      List<String> prefixes,
      UnaryOperator<Report> reducer,
      Consumer<Map<Integer, Report>> onFinished) {
    long pollId = context.loop().getRandom().nextLong();
    int leaderCount = 0;
    for (int partitionId : partitionIds) {
      int leaderId = context.cluster().getLeader(partitionId);
      if (leaderId != ClusterView.NO_NODE) {
        RetentionMessages.Poll poll =
            new RetentionMessages.Poll(pollId, policy.version(), prefixes);
        context.messenger().send(leaderId, partitionId, RetentionMessages.Poll.TYPE, poll);
        leaderCount++;
      }
    }
    long deadlineNanos = context.loop().getNanos() + POLL_TIMEOUT_NANOS;
    pendingPoll =
        leaderCount == 0
            ? null
            : new PendingPoll(
                pollId, deadlineNanos, leaderCount, reducer, new TreeMap<>(), onFinished);
  }

  private void onReport(Report received) {
    PendingPoll poll = pendingPoll;
    if (poll == null || received.pollId() != poll.id) {
      return;
    }
    poll.reports.computeIfAbsent(received.partitionId(), _ -> poll.reducer.apply(received));
    if (poll.reports.size() == poll.leaderCount) {
      finishPoll(poll);
    }
  }

  private void finishPoll(PendingPoll poll) {
    pendingPoll = null;
    poll.onFinished.accept(poll.reports);
  }
}
