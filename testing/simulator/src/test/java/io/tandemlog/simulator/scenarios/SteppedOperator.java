package io.tandemlog.simulator.scenarios;

import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedClient;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** A {@link BackupOperator} whose requests a test can hold back. */
final class SteppedOperator {
  static final int OBJECT_BYTES = 8 << 10;

  final BackupOperator operator;
  final List<BackupRequest> sentRequests = new ArrayList<>();

  private final Scenario scenario;
  private final TandemClient client;
  private final List<Runnable> heldSends = new ArrayList<>();
  private BiPredicate<Integer, BackupRequest> holdCondition = (_, _) -> false;

  SteppedOperator(Scenario scenario, boolean isRelayed) {
    this(scenario, isRelayed, scenario.cluster.addClient());
  }

  SteppedOperator(Scenario scenario, boolean isRelayed, SimulatedClient real) {
    this.scenario = scenario;
    client = real.client();
    TandemClient proxy =
        (TandemClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TandemClient.class},
                (_, method, arguments) ->
                    method.getName().equals("sendBackupRequest")
                        ? sendOrHold(
                            (BackupRoute) arguments[0],
                            BackupRequest.parseFrom((byte[]) arguments[1]))
                        : method.invoke(client, arguments));
    operator =
        new BackupOperator(
            scenario.cluster, new SimulatedClient(real.process(), proxy), isRelayed, OBJECT_BYTES);
  }

  /** Starts an empty cluster of another size beside that of {@code source}. */
  static Scenario startEmptyCluster(Scenario source) {
    return startEmptyCluster(source, UnaryOperator.identity());
  }

  static Scenario startEmptyCluster(Scenario source, UnaryOperator<ClusterSettings> change) {
    return new Scenario(
        source.cluster.startOtherCluster(
            "new" + source.getNanos(), change.apply(ClusterSettings.createDefault(5, 7))));
  }

  static Scenario restoreIntoNewCluster(Scenario source, BackupCreation.Result backup) {
    Scenario restored = startEmptyCluster(source);
    restored.cluster.waitFor(
        new SteppedOperator(restored, false).operator.restoreBackup(backup.manifest().getNumber()));
    return restored;
  }

  /**
   * Runs the operation until it has reached a partition id and request that match, and holds all
   * such.
   */
  void runUntil(BiPredicate<Integer, BackupRequest> condition) {
    releaseRequests();
    holdCondition = condition;
    scenario.cluster.waitUntil("a request to hold", () -> !heldSends.isEmpty());
    scenario.runFor(Scenario.STEP_NANOS);
  }

  void releaseRequests() {
    holdCondition = (_, _) -> false;
    heldSends.forEach(Runnable::run);
    heldSends.clear();
  }

  <T> T runToEnd(CompletableFuture<T> operation) {
    releaseRequests();
    return scenario.cluster.waitFor(operation);
  }

  private CompletableFuture<byte[]> sendOrHold(BackupRoute route, BackupRequest request) {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    Runnable send = () -> permit.complete(sentRequests.add(request));
    if (holdCondition.test(route.partitionId(), request)) {
      heldSends.add(send);
    } else {
      send.run();
    }
    return permit.thenCompose(_ -> client.sendBackupRequest(route, request.toByteArray()));
  }
}
