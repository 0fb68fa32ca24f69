package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.StorageSettings;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A cluster with an archive, in which records are archived after a second. */
class ArchiveFixture {
  static final List<String> STREAMS = BackupFixture.STREAMS;
  static final String PADDING = "x".repeat(1000);

  /** Longer than four sweeps, and than the erase deadline. */
  static final long SWEEPS_NANOS = 30 * SECOND;

  final Scenario scenario;
  final SimulatedCluster cluster;
  final MemoryObjectStore store;
  final TandemClient client;
  private int roundCount;

  ArchiveFixture() {
    this(FormatLevel.RELEASE_0_3_1);
  }

  ArchiveFixture(int formatLevel) {
    this(formatLevel, ClusterSettings.createDefault(3, 3));
  }

  ArchiveFixture(int formatLevel, ClusterSettings defaults) {
    scenario = startScenario(formatLevel, defaults);
    cluster = scenario.cluster;
    store = scenario.network.getArchive();
    client = scenario.connectClient();
  }

  private static Scenario startScenario(int formatLevel, ClusterSettings defaults) {
    DataSettings data = defaults.data();
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Scheduler(1),
            Scenario.changeSettings(
                    defaults,
                    defaults.replicaCount(),
                    defaults
                        .storage()
                        .withSizes(256 << 10, 32 << 10)
                        .withDiskLimits(1 << 20, StorageSettings.UNLIMITED))
                .withReplication(ReplicationSettings.createTiny())
                .withData(
                    data.withMaintenanceInterval(Duration.ofMillis(100))
                        .withEraseDeadline(Duration.ofSeconds(6))),
            "secret");
    cluster.setMaxFormatLevel(formatLevel);
    cluster.enableArchive();
    cluster.initialize();
    cluster.waitUntilReplicated();
    return new Scenario(cluster);
  }

  /** Each round appends one record to every stream, whose text names both. */
  final void appendRounds(int count) {
    for (int i = 0; i < count; i++, roundCount++) {
      Transaction.Builder round = Transaction.builder();
      STREAMS.forEach(stream -> round.append(stream, getText(stream, roundCount)));
      scenario.commit(client, round);
    }
  }

  static String getText(String stream, int offset) {
    return "<" + stream + "@" + offset + ">" + PADDING;
  }

  final List<String> listTexts(String stream, int firstOffset) {
    return IntStream.range(firstOffset, roundCount)
        .mapToObj(offset -> getText(stream, offset))
        .toList();
  }

  final void setRule(String prefix, String limits) {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"%s\",%s}".formatted(prefix, limits)));
  }

  final void startArchiving() {
    setRule("s-", "\"archive_after_s\":1");
  }

  final void archiveRounds(int count) {
    appendRounds(count);
    startArchiving();
    awaitArchiving(scenario);
  }

  final void splitPartitions() {
    IntStream.range(0, 3).forEach(this::splitPartition);
  }

  final void splitPartition(int id) {
    cluster.waitFor(client.admin("split", "{\"partition\":" + id + "}"));
    cluster.waitUntil(
        "the split",
        () ->
            cluster.getPartitions().listPendingSplits().isEmpty()
                && !cluster.getPartitions().containsId(id));
    scenario.runFor(5 * SECOND);
  }

  static void awaitArchiving(Scenario owner) {
    owner.runFor(3 * SECOND);
    owner.cluster.waitUntil(
        "the archiving of all records",
        () -> new ArchiveContents(owner.cluster).getLocalRecordCount() == 0);
  }

  final void assertTexts(Scenario owner, List<String> streams) {
    for (String stream : streams) {
      assertThat(owner.readTexts(stream)).as(stream).isEqualTo(listTexts(stream, 0));
    }
  }

  final void assertExactObjectsAfterSweeps() {
    scenario.runFor(SWEEPS_NANOS);
    assertThat(new ArchiveContents(cluster).findProblem()).isNull();
  }

  final SortedSet<String> listRecordObjects() {
    return ArchiveContents.listRecordObjects(store);
  }

  static String readStatus(Scenario owner) {
    TandemClient statusClient = owner.connectClient();
    String status = owner.cluster.waitFor(statusClient.admin("status", "{}"));
    statusClient.close();
    return status;
  }

  /** Returns another location with the same objects, as after a move of the archive. */
  final MemoryObjectStore copyStore() {
    MemoryObjectStore copy = new MemoryObjectStore(1);
    store
        .listObjects(cluster.getIdentity().toString())
        .forEach((name, size) -> copy.putObject(name, store.readRange(name, 0, size.intValue())));
    return copy;
  }

  /** Returns the name of the object that has a record of {@code stream}. */
  final String findObject(String stream, int offset) {
    Map<String, Long> sizes = store.listObjects(cluster.getIdentity().toString());
    return sizes.keySet().stream()
        .filter(
            name ->
                new String(
                        store.readRange(name, 0, sizes.get(name).intValue()),
                        StandardCharsets.ISO_8859_1)
                    .contains(getText(stream, offset)))
        .findFirst()
        .orElseThrow();
  }

  final long countLocalRecords() {
    return new ArchiveContents(cluster).getLocalRecordCount();
  }

  /** Returns the bytes of all objects, one character for each. */
  final String readAllObjects() {
    StringBuilder content = new StringBuilder();
    store
        .listObjects(cluster.getIdentity().toString())
        .forEach(
            (name, size) ->
                content.append(
                    new String(
                        store.readRange(name, 0, size.intValue()), StandardCharsets.ISO_8859_1)));
    return content.toString();
  }

  final void restartWithArchive(SimulatedNode node, ObjectStore archive) {
    node.kill();
    node.getHost().setArchive(archive);
    node.start();
    cluster.waitUntilReplicated();
  }

  /**
   * Returns a view of the store in which each upload of records takes effect, and then runs {@code
   * hook}.
   */
  final ObjectStore interceptUploads(Runnable hook) {
    return createProxy(
        (_, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (method.getName().equals("putObject")
              && ArchiveNames.parseName((String) arguments[0]) != null) {
            hook.run();
          }
          return result;
        });
  }

  /**
   * Returns a view of the store in which each read of a selected object fails, as with status 500.
   */
  final ObjectStore failReads(Predicate<String> isSelected) {
    return failRequests("readRange", isSelected);
  }

  final ObjectStore failRequests(String methodName, Predicate<String> isSelected) {
    return createProxy(
        (_, method, arguments) -> {
          if (method.getName().equals(methodName) && isSelected.test((String) arguments[0])) {
            throw new ObjectStoreException("status 500 for " + arguments[0]);
          }
          return method.invoke(store, arguments);
        });
  }

  final void failReadsOnAllNodes(Predicate<String> isSelected) {
    cluster.getNodes().forEach(node -> restartWithArchive(node, failReads(isSelected)));
  }

  /** Returns a view of the store whose identity objects are those of {@code identityStore}. */
  final ObjectStore redirectIdentity(ObjectStore identityStore) {
    return redirectObjects(identityStore, name -> name.contains("/identity"));
  }

  /** Returns a view of the store in which {@code otherStore} has the selected objects. */
  final ObjectStore redirectObjects(ObjectStore otherStore, Predicate<String> isSelected) {
    return createProxy(
        (_, method, arguments) -> {
          boolean isRedirected = arguments != null && isSelected.test(arguments[0].toString());
          Object result = method.invoke(isRedirected ? otherStore : store, arguments);
          if (!isRedirected && result instanceof Map<?, ?> sizes) {
            sizes.keySet().removeIf(name -> isSelected.test(name.toString()));
          }
          return result;
        });
  }

  private ObjectStore createProxy(InvocationHandler handler) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              try {
                return handler.invoke(proxy, method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
