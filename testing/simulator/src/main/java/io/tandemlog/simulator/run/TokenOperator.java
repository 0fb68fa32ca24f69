package io.tandemlog.simulator.run;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.security.TokenTable;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Keeps a token in a cluster with a secret, and confirms it whenever a fault has suspended it. */
final class TokenOperator {
  private static final String TOKEN = Tokens.PREFIX + "reader";

  private final SimulatedCluster cluster;
  private final Administrator administrator;

  TokenOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    administrator = new Administrator(cluster);
  }

  void createToken() {
    administrator.executeAndWait(
        "token.create",
        "{\"name\":\"reader\",\"sha256\":\"%s\",\"grants\":[\"read:\"]}"
            .formatted(Tokens.hashToken(TOKEN)));
  }

  void watchSuspensions() {
    Runnable next = () -> cluster.getScheduler().schedule(Scheduler.SECOND, this::watchSuspensions);
    if (isTokenSuspended()) {
      confirmToken(next);
    } else {
      next.run();
    }
  }

  /** Starts a read with the token, which waits for as long as that is refused retryably. */
  CompletableFuture<?> startRead() {
    TandemClient client =
        cluster
            .addClient(builder -> builder.token(TOKEN).requestTimeout(Duration.ofHours(1)))
            .client();
    return client.stat("token-probe").whenComplete((_, _) -> client.close());
  }

  /**
   * Checks that {@code read}, which began before the restored nodes started, needs a confirmation.
   */
  void checkSuspension(CompletableFuture<?> read) {
    cluster.waitUntil("the suspension of the token", this::isTokenSuspended);
    if (read.isDone()) {
      throw new AssertionError("a restored cluster has answered an unconfirmed token: " + read);
    }
    confirmToken(() -> {});
    cluster.waitFor(read);
  }

  private void confirmToken(Runnable onDone) {
    administrator.execute("token.confirm", "{\"all\":true}", _ -> onDone.run());
  }

  boolean hasToken() {
    return matchesAnyNode(table -> !table.records().isEmpty());
  }

  private boolean isTokenSuspended() {
    return matchesAnyNode(table -> !table.listSuspendedTokens().isEmpty());
  }

  private boolean matchesAnyNode(Predicate<TokenTable> predicate) {
    return cluster.getNodes().stream()
        .anyMatch(
            node ->
                node.isServing()
                    && node.getNode().getClusterView(0) instanceof LoopView view
                    && predicate.test(view.getMetadata().tokens()));
  }
}
