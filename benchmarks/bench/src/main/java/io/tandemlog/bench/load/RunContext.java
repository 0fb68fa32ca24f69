package io.tandemlog.bench.load;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Permutation;
import io.tandemlog.bench.workload.Population;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.AcknowledgedRecords;
import io.tandemlog.checker.digest.Hashes;
import io.tandemlog.checker.digest.Violations;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** What all parts of one shard's load share. Its members are immutable or thread-safe. */
final class RunContext {
  final Workload workload;
  final Population population;
  final LoadSettings settings;
  final Driver driver;
  final RunClock clock;
  final Metrics metrics;
  final Violations violations = new Violations();
  final AcknowledgedRecords acknowledged;

  private final String streamNamePrefix;
  private final BitSet crashingClients = new BitSet();

  RunContext(
      Workload workload, LoadSettings settings, Driver driver, RunClock clock, Metrics metrics) {
    this.workload = workload;
    this.settings = settings;
    this.driver = driver;
    this.clock = clock;
    this.metrics = metrics;
    population = new Population(workload);
    acknowledged = new AcknowledgedRecords(population.getStreamCount());
    streamNamePrefix = settings.streamPrefix() + "agent-";
    for (Fault fault : workload.faults()) {
      getCrashedClients(fault).forEach(crashingClients::set);
    }
  }

  String getStreamName(int stream) {
    List<String> keys = settings.placementKeys();
    return keys.isEmpty()
        ? streamNamePrefix + stream
        : streamNamePrefix + stream + "{" + keys.get(population.getClientIndex(stream)) + "}";
  }

  DriverClient createAgentClient(int clientIndex) {
    return settings.placementKeys().isEmpty()
        ? driver.createClient(false)
        : driver.createKeyedClient(settings.placementKeys().get(clientIndex));
  }

  boolean ownsStream(int stream) {
    return settings.shard().ownsClient(population.getClientIndex(stream));
  }

  /** Returns the clients that {@code fault} crashes, on any shard. */
  List<Integer> getCrashedClients(Fault fault) {
    int clientCount = workload.agents().clientCount();
    Permutation order =
        new Permutation(clientCount, Hashes.combine(workload.seed(), fault.startMicros()));
    int count = fault.action() == Fault.Action.CRASH_CLIENT ? fault.count() : 0;
    return IntStream.range(0, Math.min(count, clientCount)).mapToObj(order::getValue).toList();
  }

  /**
   * Returns whether the client crashes at some time in the run. Its exchanges then carry keys, and
   * do not count in latencies, which show the effect of the crash on the other clients.
   */
  boolean isCrashingClient(int clientIndex) {
    return crashingClients.get(clientIndex);
  }
}
