package io.tandemlog.simulator.run;

/** A kind of fault, with the percentage of seeds that use it. */
enum Fault {
  KILL(60),
  POWER_LOSS(60),
  POWER_LOSS_OF_ALL(25),
  CRASH_OF_TWO_LEADERS(40),
  GRACEFUL_STOP(25),
  PAUSE(40),
  CONNECTION_RESET(60),
  NETWORK_DELAY(40),
  ISOLATION(40),
  RANDOM_PARTITION(30),
  LINK_CUT(30),
  ONE_WAY_CUT(30),
  RELAY_RESETS(6),
  LOW_SESSION_LIMIT(8),
  CORRUPT_FRAMES(10),
  CLIENT_CUT(30),
  MINORITY(12),
  STALE_LEADER(15),
  CLIENT_PAUSE(25),
  WRONG_SECRET(6),
  PARTIAL_FRAMES(4),
  UNREAD_RESPONSES(2),
  BUSY_LOOPS(40),
  STARVED_CPU(25),
  LOAD_SPIKE(10),
  SLOW_DISK(30),
  SLOW_DISKS(25),
  SLOW_READS(15),
  HUNG_DISK(20),
  FULL_DISK(12),
  SYNC_FAILURE(12),
  CLOCK_SKEW(50),
  CLOCK_JUMP(35),
  RESTART_WITH_WRONG_CLOCKS(15),
  SUSPEND_OF_ALL(15),
  WIPE(20),
  INTERRUPTED_REBUILD(10),
  OBSTRUCTED_SNAPSHOT(8),
  ROLLBACK(30),
  CLONE(8),
  BIT_FLIP(10),
  LOG_DAMAGE(15),
  STORE_DAMAGE(15),
  INTERRUPTED_SNAPSHOT(8),
  NODE_ADDITION(12),
  NODE_DRAIN(15),
  DRAIN_WITH_STALLED_STORE(15),
  NODE_REMOVAL(12),
  NODE_LOSS(10),
  ZONE_LOSS(30),
  UNMOUNTED_VOLUMES(12),

  /** Happens once, after the history has been checked; see {@link ClusterCopy}. */
  CLUSTER_COPY(15),
  /** Happens once, after the history has been checked; see {@link ClusterRestore}. */
  CLUSTER_RESTORE(15),

  /** Happens once, after the history has been checked; see {@link MajorityLoss}. */
  MAJORITY_LOSS(12),
  /** Happens once, after the history has been checked; see {@link InconsistentLeader}. */
  INCONSISTENT_LEADER(6),
  MISDIRECTED_WRITES(15),
  LOST_WRITES(10),
  /** Precedes half of the other faults of its seed; see {@link SplitFaults}. */
  SPLIT(50);

  final int percent;

  Fault(int percent) {
    this.percent = percent;
  }
}
