package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenSuspensionTest {
  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode firstNode = cluster.getNode(0);
  private final List<SimulatedNode> otherNodes = scenario.listOtherNodes(firstNode);

  @BeforeEach
  void createTokens() {
    createToken("leaked");
    createToken("kept");
  }

  @Test
  void restoreSuspendsTokensUntilTheyAreConfirmed() {
    List<SimulatedNode.Snapshot> backup =
        cluster.getNodes().stream().map(SimulatedNode::takeSnapshot).toList();
    revokeLeakedToken();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    for (int i = 0; i < backup.size(); i++) {
      restoreNode(cluster.getNode(i), backup.get(i));
    }
    startCommits("leaked");

    assertSuspendedAndConfirm();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    startCommits("kept").forEach(cluster::waitFor);
  }

  /**
   * After a reboot the evidence is that the files are copies, and otherwise the continuity file.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreWithoutSetClusterSuspendsTokens(boolean isRebooted) {
    List<SimulatedNode.Snapshot> backup =
        cluster.getNodes().stream().map(SimulatedNode::takeSnapshot).toList();
    revokeLeakedToken();
    cluster.getNodes().forEach(isRebooted ? SimulatedNode::powerOff : SimulatedNode::kill);
    for (int i = 0; i < backup.size(); i++) {
      MemoryStorage storage = cluster.getNode(i).getDisk().getStorage();
      if (isRebooted) {
        storage.restoreFiles(backup.get(i).storage());
      } else {
        storage.restore(backup.get(i).storage());
      }
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    startCommits("leaked");

    assertSuspendedAndConfirm();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    startCommits("kept").forEach(cluster::waitFor);
  }

  @Test
  void recoveryFromANodeThatMissedARevocationSuspendsTokens() {
    String arguments =
        "{\"accept_data_loss\":true,\"lost\":[\"%s\",\"%s\"]}"
            .formatted(otherNodes.getFirst().getAddress(), otherNodes.getLast().getAddress());
    firstNode.kill();
    revokeLeakedToken();
    otherNodes.forEach(cluster::retireNode);
    firstNode.start();
    cluster.waitUntil(
        "the recovery", () -> runCommand("recover", arguments).contains("\"done\":true"));
    cluster.addNode().start();
    cluster.addNode().start();

    assertSuspendedAndConfirm();
  }

  @Test
  void trustInAnOldDiskSuspendsTokens() {
    SimulatedNode oldNode = otherNodes.getFirst();
    SimulatedNode.Snapshot oldDisk = oldNode.takeSnapshot();
    firstNode.kill();
    revokeLeakedToken();
    otherNodes.forEach(SimulatedNode::powerOff);
    cluster.retireNode(otherNodes.getLast());
    oldNode.getDisk().getStorage().restore(oldDisk.storage());
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(5 * SECOND);
    runCommand("trust-disk", "{\"all\":true,\"accept_data_loss\":true}");

    assertSuspendedAndConfirm();
  }

  @Test
  void restoreOfAMinorityWaitsForTheOthersAndSuspendsNothing() {
    SimulatedNode.Snapshot backup = firstNode.takeSnapshot();
    revokeLeakedToken();
    otherNodes.forEach(SimulatedNode::kill);
    firstNode.powerOff();
    restoreNode(firstNode, backup);
    assertThat(scenario.awaitError(startCommits("leaked").getFirst()))
        .hasMessageContaining("this node was restored");
    otherNodes.forEach(SimulatedNode::start);

    startCommits("kept").forEach(cluster::waitFor);
    assertThat(scenario.readTexts("a")).containsOnly("kept");
  }

  @Test
  void delayedOrInvalidConfirmationIsRefused() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.setIdentity(cluster.getIdentity());
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThatThrownBy(() -> runCommand("token.confirm", "{\"all\":true,\"base_version\":1}"))
        .hasMessageContaining("suspended again");
    assertThatThrownBy(() -> runCommand("token.confirm", "{}"))
        .hasMessageContaining("expected either");
    assertThatThrownBy(() -> runCommand("token.confirm", "{\"names\":[\"kept\",\"other\"]}"))
        .hasMessageContaining("unknown or revoked");
    assertThat(runCommand("status", "{}")).contains("2 suspended tokens");
  }

  @Test
  void expiredTokenNeedsNoConfirmation() {
    runCommand(
        "token.create",
        "{\"name\":\"brief\",\"sha256\":\"%s\",\"grants\":[\"read:\"],\"expires_in_ms\":1000}"
            .formatted(Tokens.hashToken(Tokens.PREFIX + "brief")));
    scenario.runFor(2 * SECOND);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.setIdentity(cluster.getIdentity());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntil("the suspension", () -> runCommand("status", "{}").contains("suspended"));

    runCommand("token.confirm", "{\"names\":[\"kept\",\"leaked\"]}");
    cluster.waitUntil(
        "a healthy status", () -> runCommand("status", "{}").contains("\"state\":\"healthy\""));
  }

  private void assertSuspendedAndConfirm() {
    for (var commit : startCommits("leaked")) {
      assertThat(scenario.awaitError(commit)).hasMessageContaining("tandem token confirm");
    }
    assertThat(runCommand("status", "{}"))
        .contains("\"state\":\"unavailable\"", "2 suspended tokens", "tandem token confirm");
    createToken("new");
    startCommits("new").forEach(cluster::waitFor);

    var waitingCommits = startCommits("kept");
    scenario.runFor(SECOND);
    runCommand("token.confirm", "{\"names\":[\"kept\"]}");
    waitingCommits.forEach(cluster::waitFor);
    revokeLeakedToken();
    assertThat(runCommand("token.confirm", "{\"all\":true}"))
        .isEqualTo("{\"active\":[\"kept\",\"new\"]}");
    scenario.runFor(5 * SECOND);
    assertThat(runCommand("status", "{}")).doesNotContain("suspended");
    assertThat(scenario.readTexts("a")).containsOnly("new", "kept");
  }

  private void restoreNode(SimulatedNode node, SimulatedNode.Snapshot backup) {
    node.getDisk().getStorage().restore(backup.storage());
    node.setCluster(cluster.getIdentity());
    node.start();
  }

  /** Appends the token's name through every node. */
  private List<CompletableFuture<CommitResult>> startCommits(String name) {
    return cluster.getNodes().stream()
        .map(
            node ->
                scenario
                    .addPinnedClient(node, Tokens.PREFIX + name)
                    .commit(Scenario.appendToAll(name, "a").build()))
        .toList();
  }

  private void createToken(String name) {
    runCommand(
        "token.create",
        "{\"name\":\"%s\",\"sha256\":\"%s\",\"grants\":[\"append,sender:\"]}"
            .formatted(name, Tokens.hashToken(Tokens.PREFIX + name)));
  }

  private void revokeLeakedToken() {
    runCommand("token.revoke", "{\"name\":\"leaked\"}");
  }

  private String runCommand(String command, String arguments) {
    try (TandemClient client = cluster.addClient().client()) {
      return cluster.waitFor(client.admin(command, arguments));
    }
  }
}
