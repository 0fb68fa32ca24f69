package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a token can do at a node that has missed its creation or its revocation. */
class RevocationTest {
  private static final String REVOKE = "{\"name\":\"team\"}";

  private Scenario scenario;
  private SimulatedCluster cluster;
  private SimulatedNode staleNode;
  private SimulatedNode currentNode;
  private TandemClient operator;
  private String token;

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void revokedTokenChangesNoStream(int nodeIndex, boolean isPause) {
    startCluster(nodeIndex);
    String appended = scenario.findStream(currentNode, "appended");
    String trimmed = scenario.findStream(currentNode, "trimmed");
    String deleted = scenario.findStream(currentNode, "deleted");
    scenario.commit(operator, appendToAll("before", appended, trimmed, deleted));
    RawClient holder = new RawClient(scenario, staleNode, token);
    revokeDuringFault(isPause);

    holder.sendCommit(RawClient.Commit.of(1, "after", appended));
    holder.sendTrim(trimmed, 1);
    holder.sendDelete(deleted);
    endFault();

    assertThat(scenario.readTexts(appended)).containsExactly("before");
    assertThat(scenario.readTexts(trimmed)).containsExactly("before");
    assertThat(cluster.waitFor(operator.stat(deleted)).isDeleted()).isFalse();
    assertThat(holder.getReceivedFrameTypes()).endsWith(FrameType.CONNECTION_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void revokedTokenGetsNoLaterRecord(int nodeIndex, boolean isPause) {
    startCluster(nodeIndex);
    String stream = scenario.findStream(currentNode, "followed");
    RawClient holder = new RawClient(scenario, staleNode, token);
    RawClient otherHolder = new RawClient(scenario, staleNode, createToken("other"));
    openFollow(holder, stream);
    openFollow(otherHolder, stream);
    revokeDuringFault(isPause);

    scenario.commit(operator, appendToAll("after", stream));
    endFault();

    assertThat(holder.getReceivedFrameTypes()).doesNotContain(FrameType.RECORD);
    assertThat(otherHolder.getReceivedFrameTypes())
        .containsOnlyOnce(FrameType.RECORD)
        .doesNotContain(FrameType.CONNECTION_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void revokedTokenCreatesNoToken(int nodeIndex, boolean isPause) {
    startCluster(nodeIndex);
    RawClient holder = new RawClient(scenario, staleNode, token);
    revokeDuringFault(isPause);

    holder.sendAdmin("token.create", formatCreation("successor", "tdm_successor"));
    endFault();

    assertThat(runCommand("token.list", "{}")).doesNotContain("successor");
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "token.list"})
  void cutOffNodeRunsCommandsOnlyForTheSecret(String command) {
    startCluster(0);
    RawClient holder = new RawClient(scenario, staleNode, token);
    RawClient otherHolder = new RawClient(scenario, staleNode, createToken("other"));
    revokeDuringFault(false);

    assertThat(holder.callAdmin(command, "{}")).startsWith("this node is cut off");
    assertThat(new RawClient(scenario, staleNode).callAdmin(command, "{}")).startsWith("{");

    endFault();
    assertThat(otherHolder.callAdmin(command, "{}")).startsWith("{");
  }

  @Test
  void cutOffNodeSendsAwayATokenWhoseCommandItRefuses() {
    startCluster(0);
    startFault(false);
    scenario.runFor(5 * SECOND);
    RawClient holder = new RawClient(scenario, staleNode, token);

    holder.callAdmin("status", "{}");
    scenario.runFor(3 * SECOND);

    assertThat(holder.getReceivedFrameTypes()).contains(FrameType.GOAWAY);
  }

  @Test
  void tokenIsToldToUseTheSecretWhileMostNodesAreDown() {
    startCluster(0);
    scenario.listOtherNodes(staleNode).forEach(SimulatedNode::powerOff);
    scenario.runFor(5 * SECOND);

    for (int seconds = 10; seconds < 20; seconds++) {
      Duration timeout = Duration.ofSeconds(seconds);
      TandemClient holder =
          cluster.addClient(builder -> builder.token(token).requestTimeout(timeout)).client();
      assertThat(scenario.awaitError(holder.admin("status", "{}")))
          .hasMessageContaining("use --secret-file");
    }
  }

  @Test
  void tokenCannotRecoverAnIsolatedNode() {
    startCluster(0);
    RawClient holder = new RawClient(scenario, staleNode, token);
    revokeDuringFault(false);
    List<String> lostIds =
        scenario.listOtherNodes(staleNode).stream()
            .map(node -> "\"" + node.readNodeId() + "\"")
            .toList();

    assertThat(holder.callAdmin("recover", "{\"accept_data_loss\":true,\"lost\":" + lostIds + "}"))
        .contains("use --secret-file");
  }

  @Test
  void revocationWaitsForAPartitionWhoseLeaderMayLackIt() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 6);
    startCluster(1, Scenario.changeSettings(settings, 1, settings.storage()));
    startFault(true);

    assertThat(scenario.awaitError(operator.admin("token.revoke", REVOKE)))
        .hasMessageContaining("the revocation is committed");

    endFault();
    assertThat(runCommand("token.revoke", REVOKE)).contains("\"unconfirmed_nodes\":[]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateCreationDoesNotUndoARevocation(boolean hadTakenEffect) {
    startCluster(0);
    runCommand("token.revoke", REVOKE);
    createToken("team");
    runCommand("token.revoke", REVOKE);

    new RawClient(scenario, staleNode)
        .callAdmin("token.create", formatCreation("team", hadTakenEffect ? token : "tdm_lost"));
    scenario.runFor(SECOND);

    assertThat(runCommand("token.list", "{}"))
        .isEqualTo("{\"tokens\":[{\"name\":\"team\",\"revoked\":true}]}");
  }

  @Test
  void gatewayWithAStalledDiskRevokes() {
    startCluster(0);
    TandemClient client = scenario.connectClient(staleNode);
    staleNode.getDisk().setHung(true);

    assertThat(cluster.waitFor(client.admin("token.revoke", REVOKE))).contains("\"revoked\":true");
  }

  @Test
  void nodeConfirmsOnlyAStoredRevocation() {
    startCluster(0);
    staleNode.getDisk().setHung(true);

    assertThat(runCommand("token.revoke", REVOKE))
        .contains("\"unconfirmed_nodes\":[" + staleNode.readNodeId() + "]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newTokenIsNotCalledWrong(boolean isPause) {
    startCluster(0);
    startFault(isPause);
    TandemClient client = scenario.addPinnedClient(staleNode, createToken("new"));
    endFault();

    scenario.commit(client, appendToAll("first", "a"));
    assertThat(scenario.readTexts("a")).containsExactly("first");
  }

  @Test
  void currentNodeCallsAnUnknownTokenWrong() {
    startCluster(0);
    long startNanos = scenario.getNanos();
    TandemClient client = scenario.addPinnedClient(currentNode, "tdm_unknown");

    assertThat(scenario.awaitError(client.whenConnected()).getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(scenario.getNanos() - startNanos).isLessThan(Scenario.STEP_NANOS);
  }

  @Test
  void otherTokenCommitsExactlyOnceDuringARevocation() {
    startCluster(0);
    TandemClient client = scenario.connectClient(staleNode, createToken("other"));
    String stream = scenario.findStream(currentNode, "a");
    revokeDuringFault(true);
    CompletableFuture<CommitResult> first = client.commit(appendToAll("first", stream).build());
    CompletableFuture<CommitResult> second = client.commit(appendToAll("second", stream).build());
    endFault();

    cluster.waitFor(CompletableFuture.allOf(first, second));
    assertThat(scenario.readTexts(stream)).containsExactly("first", "second");
  }

  @Test
  void removedNodeServesNoToken() {
    startCluster(3, ClusterSettings.createDefault(4, 4));
    RawClient holder = new RawClient(scenario, staleNode, token);
    runCommand("remove", "{\"node\":" + staleNode.readNodeId() + "}");
    scenario.runFor(20 * SECOND);
    runCommand("token.revoke", REVOKE);

    holder.sendAdmin("token.list", "{}");
    TandemClient lateHolder = scenario.addPinnedClient(staleNode, token);

    assertThat(scenario.awaitError(lateHolder.admin("token.list", "{}")))
        .hasMessageContaining("was removed");
    assertThat(holder.getReceivedFrameTypes()).doesNotContain(FrameType.RESPONSE);
    assertThat(new RawClient(scenario, staleNode).callAdmin("status", "{}"))
        .contains("\"summary\"");
  }

  @Test
  void tokenDeclaresNoNodeLostAtAMovedNodeThatWaits() {
    startCluster(2);
    staleNode.powerOff();
    runCommand("token.revoke", REVOKE);
    scenario.listOtherNodes(staleNode).forEach(SimulatedNode::kill);
    SimulatedNode movedNode = cluster.addNode();
    movedNode.getDisk().getStorage().restore(staleNode.getDisk().getStorage());
    movedNode.start();
    scenario.runFor(5 * SECOND);
    String arguments = "{\"lost\":[\"1\",\"2\"]}";

    TandemClient holder = scenario.addPinnedClient(movedNode, token);
    assertThat(scenario.awaitError(holder.admin("recover", arguments)))
        .hasMessageContaining("knows no token yet");

    // At its former address the node starts, and loads its outdated tokens.
    movedNode.kill();
    staleNode.start();
    scenario.runFor(5 * SECOND);
    holder = scenario.addPinnedClient(staleNode, token);
    assertThat(scenario.awaitError(holder.admin("recover", arguments)))
        .hasMessageContaining("use --secret-file");
  }

  /** One node of two is not cut off, so only the command's own check refuses the token. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenCannotRecoverHalfOfACluster(boolean isMoved) {
    scenario = Scenario.startWithSecret(1, ClusterSettings.createDefault(1, 1));
    cluster = scenario.cluster;
    operator = scenario.connectClient();
    token = createToken("team");
    staleNode = cluster.addSecondNode();
    staleNode.start();
    scenario.runFor(30 * SECOND);
    cluster.getNode(0).kill();
    SimulatedNode survivor = isMoved ? cluster.addNode() : staleNode;
    if (isMoved) {
      staleNode.powerOff();
      survivor.getDisk().getStorage().restore(staleNode.getDisk().getStorage());
      survivor.start();
    }
    scenario.runFor(5 * SECOND);
    TandemClient holder = scenario.addPinnedClient(survivor, token);
    String arguments = "{\"accept_data_loss\":true,\"lost\":[\"1\"]}";

    assertThat(scenario.awaitError(holder.admin("recover", arguments)).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void openNodeThatHasMissedATokenGivesItsClientTheSameId() {
    startClusterWithOpenNode();
    startFault(false);
    TandemClient holder = scenario.addPinnedClient(staleNode, createToken("new"));
    scenario.runFor(SECOND);
    endFault();
    cluster.waitFor(holder.whenConnected());

    assertReconnectKeepsClientId(holder);
  }

  @Test
  void openNodeKeepsTheClientIdOfAReplacedToken() {
    startClusterWithOpenNode();
    TandemClient holder = scenario.connectClient(staleNode, token);
    runCommand("token.revoke", REVOKE);
    createToken("team");

    assertReconnectKeepsClientId(holder);
  }

  @Test
  void openNodeAcceptsATokenOfAnotherCluster() {
    startClusterWithOpenNode();

    assertReconnectKeepsClientId(scenario.connectClient(staleNode, "tdm_unknown"));
  }

  @Test
  void tokenCreatedAfterTheConnectDuplicatesNoCommit() {
    startClusterWithOpenNode();
    TandemClient holder = connectBesideOperator("tdm_late");
    runCommand("token.create", formatCreation("late", "tdm_late"));

    assertReconnectUnderAnotherIdDuplicatesNoCommit(holder);
  }

  @Test
  void missedTokenWithoutThePrefixDuplicatesNoCommit() {
    startClusterWithOpenNode();
    startFault(false);
    runCommand("token.create", formatCreation("own", "unprefixed"));
    // A cut-off node sends GOAWAY once, to the clients that it has by then.
    scenario.runFor(5 * SECOND);
    TandemClient holder = connectBesideOperator("unprefixed");
    endFault();

    assertReconnectUnderAnotherIdDuplicatesNoCommit(holder);
  }

  @Test
  void prunedTokenDuplicatesNoCommit() {
    startClusterWithOpenNode();
    TandemClient holder = connectBesideOperator(token);
    runCommand("token.revoke", REVOKE);
    // The table is pruned to 1,024 revoked tokens when it has more than 2,048.
    for (int start = 0; start < 2048; start += 16) {
      List<String> names = IntStream.range(start, start + 16).mapToObj(i -> "t" + i).toList();
      runCommands("token.create", names.stream().map(name -> formatCreation(name, name)));
      runCommands("token.revoke", names.stream().map("{\"name\":\"%s\"}"::formatted));
    }

    assertReconnectUnderAnotherIdDuplicatesNoCommit(holder);
  }

  @Test
  void clientWithoutAnUnansweredCommitAdoptsAnotherId() {
    startClusterWithOpenNode();
    TandemClient holder = scenario.connectClient(staleNode, "tdm_late");
    long firstClientId = holder.getClientId();
    scenario.commit(holder, appendToAll("first", "a"));
    runCommand("token.create", formatCreation("late", "tdm_late"));

    holder.reconnect();
    scenario.commit(holder, appendToAll("second", "a"));

    assertThat(holder.getClientId()).isNotEqualTo(firstClientId);
    assertThat(scenario.readTexts("a")).containsExactly("first", "second");
  }

  /**
   * Clients that share a transaction object are in one process, and so have one monotonic clock.
   */
  private TandemClient connectBesideOperator(String credential) {
    SimulatedClient holder =
        cluster.addClient(
            builder -> builder.servers(staleNode.getAddress()).pinGateway(true).token(credential));
    operator =
        cluster
            .addClient(
                builder ->
                    builder
                        .servers(currentNode.getAddress())
                        .pinGateway(true)
                        .eventLoop(holder.process().getLoop(0)))
            .client();
    cluster.waitFor(holder.client().whenConnected());
    return holder.client();
  }

  private void assertReconnectUnderAnotherIdDuplicatesNoCommit(TandemClient client) {
    String stream = scenario.findStream(currentNode, "a");
    scenario.commit(client, appendToAll("first", stream));
    Transaction unkeyed = appendToAll("unkeyed", stream).build();
    Transaction keyed = appendToAll("keyed", stream).idempotencyKey("key").build();
    scenario.holdMessages(currentNode, staleNode);
    var unkeyedResult = client.commit(unkeyed);
    var keyedResult = client.commit(keyed);
    scenario.runFor(Scenario.STEP_NANOS);
    client.reconnect();
    endFault();

    var retries = List.of(client.commit(unkeyed), operator.commit(unkeyed));
    cluster.waitFor(operator.commit(keyed));

    assertThat(scenario.readTexts(stream)).containsExactly("first", "unkeyed", "keyed");
    for (var result : List.of(unkeyedResult, keyedResult, retries.get(0), retries.get(1))) {
      assertThat(scenario.awaitError(result))
          .returns(ErrorCode.UNAUTHENTICATED, TandemException::getCode)
          .returns(false, TandemException::isOutcomeKnown);
    }
  }

  private void assertReconnectKeepsClientId(TandemClient client) {
    long clientId = client.getClientId();
    client.reconnect();
    scenario.commit(client, appendToAll("record", "a"));
    assertThat(client.getClientId()).isEqualTo(clientId);
  }

  /** The stale node accepts every client but remains a peer, as with TLS and no secret. */
  private void startClusterWithOpenNode() {
    startCluster(0);
    staleNode.kill();
    staleNode.setAuthenticator(
        new Authenticator() {
          @Override
          public Access authenticate(String credential, boolean hasNodeCertificate) {
            return Access.NODE;
          }

          @Override
          public String getOwnCredential() {
            return cluster.getSecret();
          }
        });
    staleNode.start();
    cluster.waitUntilQuiescent();
  }

  private void startCluster(int staleNodeIndex) {
    startCluster(staleNodeIndex, ClusterSettings.createDefault(3, 6));
  }

  private void startCluster(int staleNodeIndex, ClusterSettings settings) {
    scenario = Scenario.startWithSecret(1, settings);
    cluster = scenario.cluster;
    staleNode = cluster.getNode(staleNodeIndex);
    currentNode = scenario.listOtherNodes(staleNode).getFirst();
    operator = scenario.connectClient(currentNode);
    token = createToken("team");
  }

  private void startFault(boolean isPause) {
    if (isPause) {
      staleNode.getProcess().pause();
    } else {
      cluster.partition(List.of(staleNode));
    }
    scenario.runFor(SECOND);
  }

  private void revokeDuringFault(boolean isPause) {
    startFault(isPause);
    assertThat(runCommand("token.revoke", REVOKE))
        .contains("\"unconfirmed_nodes\":[" + staleNode.readNodeId() + "]");
  }

  /** Lets the clients' frames reach the stale node first. */
  private void endFault() {
    scenario.runFor(Scenario.STEP_NANOS);
    staleNode.getProcess().resume();
    scenario.network.heal();
    scenario.runFor(10 * SECOND);
  }

  private void openFollow(RawClient client, String stream) {
    client.sendFrame(FrameType.DELIVERY_CREDIT, output -> Wire.writeVarint(output, 1 << 20));
    client.sendFrame(
        FrameType.FOLLOW_OPEN,
        output -> {
          Wire.writeString(output.writeByte(1), stream);
          // No flag, offset 0, no cursor, and credit for 100 records and bytes.
          output.writeBytes(new byte[] {0, 0, 0, 0, 100, 100});
        });
    cluster.waitUntil(
        "a caught-up follow",
        () -> client.getReceivedFrameTypes().contains(FrameType.FOLLOW_CAUGHT_UP));
  }

  private String createToken(String name) {
    String created = Tokens.PREFIX + scenario.getNanos();
    runCommand("token.create", formatCreation(name, created));
    return created;
  }

  private static String formatCreation(String name, String token) {
    return "{\"name\":\"%s\",\"sha256\":\"%s\",\"grants\":[\"admin\",\"append,read,sender,manage:\"]}"
        .formatted(name, Tokens.hashToken(token));
  }

  private void runCommands(String command, Stream<String> argumentObjects) {
    var results = argumentObjects.map(arguments -> operator.admin(command, arguments));
    cluster.waitFor(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
  }

  private String runCommand(String command, String arguments) {
    return cluster.waitFor(operator.admin(command, arguments));
  }
}
