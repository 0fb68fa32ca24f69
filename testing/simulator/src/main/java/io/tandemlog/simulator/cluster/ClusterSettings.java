package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.MemorySettings;
import io.tandemlog.server.partition.maintenance.ScrubSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The shape of a simulated cluster, and the settings of its nodes.
 *
 * @param zoneCount how many zones the nodes are spread over; 0 for none
 * @param syncDelayNanos the typical duration of a group commit
 * @param wakeDelayNanos the typical delay before a loop with input iterates
 */
public record ClusterSettings(
    int nodeCount,
    int replicaCount,
    int partitionCount,
    int loopCount,
    int zoneCount,
    long syncDelayNanos,
    long wakeDelayNanos,
    NetworkSettings network,
    StorageSettings storage,
    SessionSettings sessions,
    ReplicationSettings replication,
    DataSettings data,
    ControlSettings control) {
  /** Log entries grow with the heap, and this size keeps them within the simulated log buffer. */
  private static final long HEAP_BYTES = 32 << 20;

  /** As in production. The disk has to take what the log buffer has already accepted. */
  private static final long RESERVE_RING_COUNT = 4;

  /**
   * The lowest ratio of {@code maxUnstoredBytes} to the sync delay. A node applies about {@code
   * maxUnstoredBytes} per checkpoint, and a checkpoint waits for a sync. Unless that throughput
   * exceeds the workload's, a lagging replica cannot catch up.
   */
  private static final long MIN_UNSTORED_BYTES_PER_SECOND = 1_280_000;

  /** Returns production settings, apart from a small log buffer and small segments. */
  public static ClusterSettings createDefault(int nodeCount, int partitionCount) {
    return new ClusterSettings(
        nodeCount,
        Math.min(3, nodeCount),
        partitionCount,
        2,
        0,
        500 * MICROSECOND,
        50 * MICROSECOND,
        NetworkSettings.createDefault(),
        StorageSettings.forSimulation().withSizes(1 << 20, 32 << 10),
        SessionSettings.createDefault(),
        ReplicationSettings.createDefault(HEAP_BYTES),
        DataSettings.createDefault(HEAP_BYTES),
        ControlSettings.createDefault());
  }

  /** Returns settings in which each limit is, independently, either normal or easy to reach. */
  public static ClusterSettings createRandom(RandomGenerator random, int nodeCount) {
    boolean isReplicationTiny = random.nextInt(4) != 0;
    int ringBytes = isReplicationTiny ? 256 << 10 : 1 << 20;
    int replicaCount = nodeCount >= 5 && random.nextInt(3) == 0 ? 5 : 3;
    int partitionCount = random.nextInt(1, nodeCount > 7 ? nodeCount : 7);
    int loopCount = random.nextInt(1, 4);
    int zoneCount = random.nextInt(4) == 0 ? 3 : 0;
    long syncDelayNanos = (100 * MICROSECOND) << random.nextInt(8);
    return new ClusterSettings(
        nodeCount,
        replicaCount,
        partitionCount,
        loopCount,
        zoneCount,
        syncDelayNanos,
        (10 * MICROSECOND) << random.nextInt(7),
        NetworkSettings.createRandom(random),
        StorageSettings.forSimulation()
            .withSizes(ringBytes, 16 << 10 << random.nextInt(4))
            .withDiskLimits(RESERVE_RING_COUNT * ringBytes, StorageSettings.UNLIMITED),
        createRandomSessionSettings(random),
        isReplicationTiny
            ? ReplicationSettings.createTiny()
            : ReplicationSettings.createDefault(HEAP_BYTES),
        createRandomDataSettings(random, syncDelayNanos),
        createRandomControlSettings(random));
  }

  public ClusterSettings withData(DataSettings newData) {
    return withStateMachines(replication, newData);
  }

  public ClusterSettings withReplication(ReplicationSettings newReplication) {
    return withStateMachines(newReplication, data);
  }

  public ClusterSettings withReplicaCount(int newReplicaCount) {
    return withCounts(newReplicaCount, loopCount);
  }

  public ClusterSettings withLoopCount(int newLoopCount) {
    return withCounts(replicaCount, newLoopCount);
  }

  private ClusterSettings withCounts(int newReplicaCount, int newLoopCount) {
    return new ClusterSettings(
        nodeCount,
        newReplicaCount,
        partitionCount,
        newLoopCount,
        zoneCount,
        syncDelayNanos,
        wakeDelayNanos,
        network,
        storage,
        sessions,
        replication,
        data,
        control);
  }

  public ClusterSettings withNetwork(NetworkSettings newNetwork) {
    return new ClusterSettings(
        nodeCount,
        replicaCount,
        partitionCount,
        loopCount,
        zoneCount,
        syncDelayNanos,
        wakeDelayNanos,
        newNetwork,
        storage,
        sessions,
        replication,
        data,
        control);
  }

  /** Returns these settings with other inputs for the controller's planner. */
  public ClusterSettings withPlacement(int newZoneCount, Duration rebuildDelay) {
    return withControl(newZoneCount, control.withRebuildDelay(rebuildDelay));
  }

  public ClusterSettings withClockPeriod(Duration clockPeriod) {
    return withControl(zoneCount, control.withClockPeriod(clockPeriod));
  }

  private ClusterSettings withControl(int newZoneCount, ControlSettings newControl) {
    return new ClusterSettings(
        nodeCount,
        replicaCount,
        partitionCount,
        loopCount,
        newZoneCount,
        syncDelayNanos,
        wakeDelayNanos,
        network,
        storage,
        sessions,
        replication,
        data,
        newControl);
  }

  NodeSettings createNodeSettings(
      int nodeIndex, String address, List<String> joinAddresses, String secret) {
    String zone = zoneCount == 0 ? "" : "zone-" + nodeIndex % zoneCount;
    // Passes are frequent and slow, so that they overlap other faults and the cleaner.
    ScrubSettings scrub = new ScrubSettings(4 << 20, data.maintenanceInterval().multipliedBy(15));
    return new NodeSettings(
        address,
        joinAddresses,
        ClusterIdentity.NONE,
        zone,
        new SharedSecret(secret, false),
        sessions,
        data,
        replication,
        control,
        scrub,
        Budget.UNLIMITED);
  }

  private ClusterSettings withStateMachines(
      ReplicationSettings newReplication, DataSettings newData) {
    return new ClusterSettings(
        nodeCount,
        replicaCount,
        partitionCount,
        loopCount,
        zoneCount,
        syncDelayNanos,
        wakeDelayNanos,
        network,
        storage,
        sessions,
        newReplication,
        newData,
        control);
  }

  private static SessionSettings createRandomSessionSettings(RandomGenerator random) {
    SessionSettings defaults = SessionSettings.createDefault();
    boolean isTiny = random.nextBoolean();
    return new SessionSettings(
        defaults.handshakeTimeout(),
        defaults.keepaliveInterval(),
        defaults.silenceTimeout(),
        isTiny ? 256 << 10 : defaults.laneWindowBytes(),
        isTiny ? 2 << 10 << random.nextInt(5) : defaults.softLimitBytes(),
        isTiny ? 4 << 20 : defaults.hardLimitBytes(),
        defaults.maxConnectionCount(),
        defaults.isRelayEnabled());
  }

  private static ControlSettings createRandomControlSettings(RandomGenerator random) {
    ControlSettings settings =
        random.nextInt(6) == 0
            ? ControlSettings.createDefault().withRebuildDelay(Duration.ofSeconds(2))
            : ControlSettings.createDefault();
    // Only with a short period does cluster time follow wrong clocks within a run.
    return random.nextBoolean()
        ? settings.withClockPeriod(Duration.ofSeconds(random.nextInt(1, 4)))
        : settings;
  }

  private static MemorySettings createRandomMemorySettings(
      RandomGenerator random, MemorySettings defaults, long syncDelayNanos) {
    int cachedStreamCount =
        random.nextBoolean() ? random.nextInt(1, 8) : defaults.getCachedStreamCount();
    // With a low minimum for maxUnstoredBytes, a low record count also makes applying pause.
    return new MemorySettings(
            0,
            0,
            MIN_UNSTORED_BYTES_PER_SECOND * syncDelayNanos / SECOND,
            defaults.transactionBytes(),
            cachedStreamCount % 2 == 0 ? Math.min(cachedStreamCount, 8) << 9 : 0)
        .withCounts(
            cachedStreamCount,
            random.nextBoolean() ? 8 << random.nextInt(5) : defaults.getRecentRecordCount());
  }

  private static DataSettings createRandomDataSettings(
      RandomGenerator random, long syncDelayNanos) {
    DataSettings defaults = DataSettings.createDefault(HEAP_BYTES);
    boolean isRetryWindowShort = random.nextInt(3) == 0;
    return new DataSettings(
        isRetryWindowShort ? Duration.ofSeconds(random.nextInt(2, 6)) : defaults.retryWindow(),
        isRetryWindowShort && random.nextBoolean() ? Duration.ofSeconds(6) : defaults.keyWindow(),
        random.nextInt(4) == 0 ? 32 << 10 << random.nextInt(4) : defaults.admissionBytes(),
        isRetryWindowShort ? 16 << 10 : defaults.clientBufferBytes(),
        defaults.followBytes(),
        createRandomMemorySettings(random, defaults.memory(), syncDelayNanos),
        isRetryWindowShort ? 8 << 10 : defaults.keyFilterBytes(),
        random.nextInt(4) == 0 ? defaults.maintenanceInterval() : Duration.ofMillis(200),
        isRetryWindowShort ? Duration.ofSeconds(4) : defaults.eraseDeadline());
  }
}
