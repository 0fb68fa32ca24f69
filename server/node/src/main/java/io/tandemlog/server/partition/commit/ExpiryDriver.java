package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.TransactionTable;
import io.tandemlog.server.replication.Replica;
import java.util.concurrent.TimeUnit;

/** Chooses the timestamps of a leader's age marks, and advances the retry horizon by them. */
final class ExpiryDriver {
  private static final long MAX_HORIZON_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final TransactionTable transactions;
  private final EntryWriter entries;
  private final LeaderSettings settings;
  private final long horizonIntervalNanos;
  private boolean isClosed;

  ExpiryDriver(
      LoopContext context,
      Replica replica,
      PartitionState state,
      EntryWriter entries,
      LeaderSettings settings) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.entries = entries;
    this.settings = settings;
    transactions = state.getTransactions();
    horizonIntervalNanos =
        Math.min(
            TimeUnit.MICROSECONDS.toNanos(settings.retryWindowMicros() / 4),
            MAX_HORIZON_INTERVAL_NANOS);
  }

  void start() {
    // After a crash, or in data of release 0.1.0, both can be ahead of every running node. Clients
    // would then submit below the horizon, and other leaders would refuse this one's timestamps.
    long clockMicros = state.getClock() - ClusterTime.MAX_TIMESTAMP_LEAD_MICROS;
    context.cluster().raiseClusterTime(Math.max(clockMicros, transactions.getHorizonMicros()));
    replica.startAgeMarks(settings.maintenanceIntervalNanos(), this::getCompleteTimestamp);
    context.loop().schedule(horizonIntervalNanos, this::advanceHorizon);
  }

  void close() {
    isClosed = true;
  }

  /** Every PREPARE that is applied later gets a proposal above the clock. */
  private long getCompleteTimestamp() {
    return Math.min(state.getClock(), transactions.findLowestPendingTimestamp() - 1);
  }

  private void advanceHorizon() {
    if (isClosed) {
      return;
    }
    long horizonMicros = replica.getExpiredTimestamp(settings.retryWindowMicros());
    if (transactions.hasStateBefore(horizonMicros)) {
      context.counters().increment("commit.horizon_advanced");
      entries.appendLazily(new Operation.AdvanceHorizon(horizonMicros));
    }
    // No mark exceeds the clock, so an idle partition would keep such a client for ever.
    long nowMicros = context.cluster().getClusterMicros();
    if (transactions.hasLastSubmitBetween(state.getClock(), nowMicros)) {
      entries.advanceClock(nowMicros);
    }
    context.loop().schedule(horizonIntervalNanos, this::advanceHorizon);
  }
}
