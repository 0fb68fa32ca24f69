package io.tandemlog.server.partition.retention;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part of retention: it answers the {@link RetentionCoordinator}'s polls, and trims when
 * it gets a permit. It starts nothing by itself, because its node's metadata may be stale.
 */
public final class RetentionEnforcer {
  private final LoopContext context;
  private final RetentionIndex index;
  private final RetainedPartition partition;
  private @Nullable Epoch currentEpoch;
  private int unappliedPageCount;

  public RetentionEnforcer(LoopContext context, RetentionIndex index, RetainedPartition partition) {
    this.context = context;
    this.index = index;
    this.partition = partition;
  }

  /** Reports once no trim under another policy version can take effect any more. */
  public void onPoll(int sourceNodeId, RetentionMessages.Poll poll) {
    if (currentEpoch == null || currentEpoch.policyVersion != poll.policyVersion()) {
      close();
      currentEpoch = new Epoch(poll.policyVersion());
    }
    Epoch epoch = currentEpoch;
    Runnable answer = () -> epoch.answerPoll(sourceNodeId, poll);
    if (unappliedPageCount > 0) {
      partition.whenApplied(answer);
    } else {
      partition.confirmLeadership(answer);
    }
  }

  public void onPermit(RetentionMessages.Permit permit) {
    if (currentEpoch != null && currentEpoch.id == permit.epoch() && canRemoveRecords()) {
      currentEpoch.startPasses(permit.sizeCutoffs());
    }
  }

  /** Ends the running passes, and invalidates every permit. */
  public void close() {
    if (currentEpoch != null) {
      currentEpoch.isClosed = true;
      currentEpoch = null;
    }
  }

  private boolean canRemoveRecords() {
    return context.cluster().isAcceptingWrites() && !partition.isRestoring();
  }

  /** The work under one version of the policy. */
  private final class Epoch {
    final long id = context.loop().getRandom().nextLong();
    final long policyVersion;
    boolean isClosed;

    private final ArrayDeque<RetentionPass> runningPasses = new ArrayDeque<>();
    private final Map<NameRange, RetentionPass> passes = new HashMap<>();
    private final PublicationAges publicationAges = new PublicationAges();
    private @Nullable SizeMeter meter;
    private SizeMeter.Measurement measurement = SizeMeter.Measurement.EMPTY;
    private long measuredChangeCount = -1;
    private boolean isMeasuring;
    private boolean isExpiring;

    Epoch(long policyVersion) {
      this.policyVersion = policyVersion;
    }

    /** A poll that arrives during a measurement gets no answer, which only delays trims. */
    void answerPoll(int nodeId, RetentionMessages.Poll poll) {
      if (isClosed || isMeasuring) {
        return;
      }
      RetentionPolicy policy = context.cluster().getRetentionPolicy();
      Runnable onMeasured = () -> sendReport(nodeId, poll, new long[0]);
      if (policy.version() != policyVersion) {
        measurement = SizeMeter.Measurement.EMPTY;
        measuredChangeCount = -1;
        onMeasured.run();
        return;
      } else if (poll.prefixes().isEmpty() && policy.hasStoredQuota()) {
        RetainedPartition.RecentRecords recent = partition.createRecentScan();
        onMeasured = () -> addRecentBytes(recent, bytes -> sendReport(nodeId, poll, bytes));
      }
      if (measuredChangeCount != index.getChangeCount()) {
        measureSizes(policy, onMeasured);
      } else {
        onMeasured.run();
      }
    }

    /** Passes on the totals of the stored quotas, or none if they cannot be measured now. */
    private void addRecentBytes(RetainedPartition.RecentRecords recent, Consumer<long[]> consumer) {
      StoredQuotas quotas = requireNonNull(meter).quotas;
      long[] byteCounts = measurement.quotaBytes().clone();
      isMeasuring = true;
      context
          .bulkWork()
          .submit(
              () -> {
                if (isClosed) {
                  return false;
                } else if (byteCounts.length > 0
                    && recent.addNextBytes(quotas::findInnermost, byteCounts)) {
                  return true;
                }
                isMeasuring = false;
                quotas.addToParents(byteCounts);
                consumer.accept(recent.isValid() ? byteCounts : new long[0]);
                return false;
              });
    }

    void startPasses(Map<String, Long> sizeCutoffs) {
      if (!areCutoffsValid()) {
        close();
        return;
      }
      long nowMicros = context.loop().readClockNanos() / 1000;
      publicationAges.addSample(nowMicros, partition.getClock(), partition.getExpiredTimestamp(0));
      RetentionPolicy policy = context.cluster().getRetentionPolicy();
      if (!isExpiring && policy.version() == policyVersion) {
        expireNextPage(new IdlePass(policy, ageMicros -> findCutoff(ageMicros, nowMicros)));
      }
      if (!runningPasses.isEmpty()) {
        return;
      }
      for (SizeMeter.BuiltRange range : measurement.ranges()) {
        RetentionRule rule = range.rule();
        long ageCutoff = rule.maxAgeMicros() > 0 ? findCutoff(rule.maxAgeMicros(), nowMicros) : 0;
        long cutoff = Math.max(ageCutoff, sizeCutoffs.getOrDefault(rule.prefix(), 0L));
        if (cutoff == 0 && rule.maxStreamBytes() == 0) {
          continue;
        }
        RetentionPass pass = passes.get(range.names());
        if (pass != null && pass.range.equals(range)) {
          // A size cutoff rises with every partition's checkpoint. A leader that waits for its own
          // trims less often, and not at the same moment as all others.
          pass.repeatIfDue(partition.isCheckpointPending() ? ageCutoff : cutoff);
        } else if (pass == null || index.areTrimsStored(pass.trimChangeCount)) {
          // Until then the index lists streams that are trimmed, which a new pass would trim again.
          pass = new RetentionPass(range, cutoff, partition.getBatchBudgetBytes());
          passes.put(range.names(), pass);
        } else {
          pass.repeatIfDue(ageCutoff);
        }
        if (!pass.isFinished()) {
          runningPasses.add(pass);
        }
      }
      runNextPage();
    }

    /** Returns the highest timestamp whose publications so far are all {@code ageMicros} old. */
    private long findCutoff(long ageMicros, long nowMicros) {
      return Math.max(
          partition.getExpiredTimestamp(ageMicros),
          publicationAges.findCutoff(nowMicros - ageMicros));
    }

    /** Returns false if a result of {@link #findCutoff} covers a later publication. */
    private boolean areCutoffsValid() {
      return publicationAges.recordPublications(partition.pollLowestPublishedTimestamp());
    }

    private void measureSizes(RetentionPolicy policy, Runnable onMeasured) {
      SizeMeter currentMeter = meter != null ? meter : new SizeMeter(policy);
      RetentionIndex.UnstoredTrims unstoredTrims = index.listUnstoredTrims();
      meter = currentMeter;
      measuredChangeCount = index.getChangeCount();
      isMeasuring = true;
      readIndex(
          table -> currentMeter.measureSizes(table, unstoredTrims),
          result -> {
            isMeasuring = false;
            measurement = result;
            onMeasured.run();
          });
    }

    private void sendReport(int nodeId, RetentionMessages.Poll poll, long[] quotaBytes) {
      RetentionMessages.Report report =
          new RetentionMessages.Report(
              poll.pollId(),
              index.partitionId,
              id,
              poll.prefixes().isEmpty() ? measurement.sizes().sumBytesByRule() : new long[0],
              quotaBytes,
              measurement.sizes().selectSizes(poll.prefixes()),
              policyVersion == RetentionPolicy.UNMIGRATED.version()
                  ? partition.getLegacyRules()
                  : List.of());
      context
          .messenger()
          .send(nodeId, MessageTargets.CONTROL_LOOP, RetentionMessages.Report.TYPE, report);
    }

    private void expireNextPage(IdlePass pass) {
      isExpiring = !pass.isFinished();
      if (isExpiring) {
        readIndex(
            table -> pass.selectStreams(new IdleIndex(table.store(), index.partitionId)),
            page -> appendExpiries(pass, page));
      }
    }

    private void appendExpiries(IdlePass pass, IdlePass.Page page) {
      if (!canRemoveRecords()) {
        isExpiring = false;
        return;
      } else if (!areCutoffsValid()) {
        close();
        return;
      }
      boolean keepsExpiries = context.cluster().getFormatLevel() >= FormatLevel.RELEASE_0_3_1;
      boolean hasRows = false;
      for (IdlePass.Candidate candidate : page.candidates()) {
        hasRows |=
            partition.tryAppendExpiry(
                candidate.name(),
                page.cutoff(),
                candidate.stateBytes(),
                keepsExpiries ? candidate.stored() : null);
      }
      if (hasRows) {
        context.counters().increment("retention.expired");
        awaitPage(
            () -> {
              if (!isClosed) {
                expireNextPage(pass);
              }
            });
      } else {
        expireNextPage(pass);
      }
    }

    /** Runs {@code callback} once the rows so far are applied. Until then, no poll is answered. */
    private void awaitPage(Runnable callback) {
      unappliedPageCount++;
      partition.whenApplied(
          () -> {
            unappliedPageCount--;
            callback.run();
          });
    }

    private void runNextPage() {
      if (!runningPasses.isEmpty() && runningPasses.element().isFinished()) {
        runningPasses.remove();
      }
      if (!runningPasses.isEmpty()) {
        context.counters().increment("retention.page_read");
        RetentionPass pass = runningPasses.element();
        List<TrimPlan.Trim> trims = new ArrayList<>();
        readIndex(
            table -> {
              RetentionPass.Page page = pass.selectTrims(table);
              trims.addAll(pass.listTrims(table, page));
              return page;
            },
            page -> appendTrims(pass, page, trims));
      }
    }

    private void appendTrims(
        RetentionPass pass, RetentionPass.Page page, List<TrimPlan.Trim> trims) {
      if (page.getTrimCount() == 0) {
        runNextPage();
        return;
      }
      if (!canRemoveRecords() || !areCutoffsValid()) {
        // The pass counts the page as trimmed, so a later epoch must select it again.
        close();
        return;
      }
      context.counters().increment("retention.trimmed");
      trims.forEach(
          trim ->
              partition.appendTrim(
                  trim.name(), trim.firstOffset(), trim.stamp(), trim.stateBytes()));
      awaitPage(
          () -> {
            pass.trimChangeCount = index.recordAppliedPage(page);
            if (!isClosed) {
              runNextPage();
            }
          });
    }

    /** Runs {@code reader} on a worker, and drops its result if this epoch has ended. */
    private <T> void readIndex(Function<IndexTable, T> reader, Consumer<T> completion) {
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              () -> {
                try (KeyValueStore.Snapshot snapshot = context.store().openSnapshot()) {
                  return reader.apply(new IndexTable(snapshot, index.partitionId));
                }
              },
              result -> {
                if (!isClosed) {
                  completion.accept(result);
                }
              });
    }
  }
}
