package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A token that is valid for 10 s of cluster time. */
class TokenExpiryTest {
  private static final String TOKEN = "tdm_first";

  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode gateway = cluster.getNode(0);
  private final TandemClient operator = scenario.connectClient(cluster.getNode(1));

  @Test
  void expiryEndsOpenFollowsAndConnections() {
    cluster.waitFor(createToken(TOKEN));
    TandemClient holder = scenario.connectClient(gateway, TOKEN);
    FollowEvents follow = FollowEvents.followStream(holder, "chat", Position.earliest());
    scenario.runFor(9 * SECOND);
    scenario.commit(holder, appendToAll("before", "chat"));
    scenario.runFor(SECOND);
    scenario.commit(operator, appendToAll("after", "chat"));

    follow.awaitEnd(scenario, ErrorCode.UNAUTHENTICATED, "before");
    assertThat(scenario.awaitError(holder.commit(appendToAll("late", "chat").build())))
        .hasMessageContaining("the token has expired");
    assertThat(cluster.waitFor(operator.admin("token.list", "{}"))).contains("\"expired\":true");
  }

  @Test
  void tokenExpiresWhileAllNodesAreDown() {
    cluster.waitFor(createToken(TOKEN));
    cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.runFor(20 * SECOND);
    gateway.start();
    CompletableFuture<?> stat = scenario.addPinnedClient(gateway, TOKEN).stat("chat");
    scenario.runFor(3 * SECOND);
    assertThat(stat).as("a node alone cannot tell the time").isNotDone();

    scenario.listOtherNodes(gateway).forEach(SimulatedNode::start);
    assertThat(scenario.awaitError(stat)).hasMessageContaining("the token has expired");
  }

  @Test
  void tokenIsRefusedWhileClusterTimeIsBehindAfterALongDowntime() {
    // A node without an age mark has no time of its own, and takes that of the wall clocks.
    scenario.commit(operator, appendToAll("before", "chat"));
    scenario.runFor(20 * SECOND);
    cluster.waitFor(createToken(TOKEN));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> stepWallClock(node, Duration.ofDays(8)));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertTokenIsRefused();
  }

  @Test
  void tokenIsRefusedWhileTheOnlyTwoClocksDisagree() {
    cluster.waitFor(createToken(TOKEN));
    cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.runFor(20 * SECOND);
    stepWallClock(cluster.getNode(1), Duration.ofHours(-1));
    gateway.start();
    cluster.getNode(1).start();

    assertTokenIsRefused();
  }

  private static void stepWallClock(SimulatedNode node, Duration step) {
    node.getHost().setClockOffsetMicros(step.toNanos() / 1000);
  }

  private void assertTokenIsRefused() {
    CompletableFuture<?> stat = scenario.addPinnedClient(gateway, TOKEN).stat("chat");
    scenario.commit(operator, appendToAll("after", "chat"));
    assertThat(scenario.awaitError(stat)).hasMessageContaining("the token has expired");
  }

  @Test
  void nameIsFreeOnlyAfterTheExpiry() {
    cluster.waitFor(createToken(TOKEN));
    assertThat(scenario.awaitError(createToken("tdm_second"))).hasMessageContaining("exists");
    scenario.runFor(10 * SECOND);

    cluster.waitFor(createToken("tdm_second"));
    scenario.commit(scenario.connectClient(gateway, "tdm_second"), appendToAll("x", "chat"));
    assertThat(scenario.awaitError(scenario.addPinnedClient(gateway, TOKEN).stat("chat")).getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private CompletableFuture<String> createToken(String token) {
    return operator.admin(
        "token.create",
        "{'name':'viewer','sha256':'%s','grants':['append,read,sender:'],'expires_in_ms':10000}"
            .formatted(Tokens.hashToken(token))
            .replace('\'', '"'));
  }
}
