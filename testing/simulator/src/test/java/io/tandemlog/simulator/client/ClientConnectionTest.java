package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientConnectionTest extends ScriptedClientFixture {
  private TandemClient connectToThreeNodes() {
    if (nodes.size() == 1) {
      startNode("n2", cluster);
      startNode("n3", cluster);
      cluster.addresses = List.copyOf(nodes.keySet());
    }
    return connect(createBuilder());
  }

  private void assertMovesWithin(TandemClient client, long timeoutNanos) {
    String oldAddress = client.getGatewayAddress();
    BooleanSupplier hasMoved =
        () -> client.getGatewayAddress() != null && !client.getGatewayAddress().equals(oldAddress);
    assertThat(scheduler.runUntil(hasMoved, timeoutNanos)).isTrue();
    assertThat(network.getConnectedHosts(clientProcess.getHost())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1:7400", "n1:7400,n2:7400"})
  void leavesACutOffNodeOnceItHasRefusedEveryCommit(String servers) {
    startNode("n2", cluster);
    TandemClient client = connect(createBuilder().servers(servers).pinGateway(true));
    FakeGateway cutOffGateway = cluster.getGateway();
    scheduler.runFor(2 * SECOND);
    var first = client.commit(createAppend("a", "x").build());
    var second = client.commit(createAppend("b", "x").build());
    runUntilQuiet();

    cluster.commits.get(0).answerRefused(-1);
    runUntilQuiet();
    assertThat(cluster.getGateway()).isSameAs(cutOffGateway);

    cluster.commits.get(1).answerRefused(-1);
    cluster.commits.clear();
    runUntil(() -> cluster.commits.size() == 2);
    assertThat(cluster.getGateway()).isNotSameAs(cutOffGateway);
    cluster.commits.forEach(commit -> commit.answerCommitted(0));
    await(CompletableFuture.allOf(first, second));
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1:7400", "n1:7400,n2:7400"})
  void failsFastOnceTheNodesKeepRefusingAllWrites(String servers) {
    startNode("n2", cluster);
    TandemClient client = connect(createBuilder().servers(servers).pinGateway(true).failFast(true));
    assertThat(measureRefusedCommit(client)).isBetween(800 * MILLISECOND, 2 * SECOND);
    assertThat(measureRefusedCommit(client)).isLessThan(500 * MILLISECOND);

    var admitted = client.commit(createAppend("a", "x").build());
    runUntil(() -> !cluster.commits.isEmpty());
    cluster.commits.removeFirst().answerCommitted(0);
    await(admitted);
    assertThat(measureRefusedCommit(client)).isBetween(800 * MILLISECOND, 2 * SECOND);

    scheduler.runFor(11 * SECOND);
    assertThat(measureRefusedCommit(client)).isBetween(800 * MILLISECOND, 2 * SECOND);
  }

  /** Refuses every transmission as a node that is cut off, and returns the call's duration. */
  private long measureRefusedCommit(TandemClient client) {
    long durationNanos = 0;
    var result = client.commit(createAppend("a", "x").build());
    for (; !result.isDone(); durationNanos += MILLISECOND) {
      cluster.commits.forEach(commit -> commit.answerRefused(-1));
      cluster.commits.clear();
      scheduler.runFor(MILLISECOND);
    }
    assertThat(TandemException.unwrap(result.exceptionNow()).getCondition())
        .isEqualTo(ErrorDetail.OUTAGE_CONDITION);
    return durationNanos;
  }

  @Test
  void spreadsClientsThatKnowOneAddress() {
    Map<String, Integer> counts = new TreeMap<>();
    for (int i = 0; i < 90; i++) {
      counts.merge(connectToThreeNodes().getGatewayAddress(), 1, Integer::sum);
    }
    assertThat(counts.values()).hasSize(3).allMatch(count -> count >= 15);
    assertThat(network.getConnectedHosts(clientProcess.getHost())).hasSize(90);
  }

  @Test
  void movesAtOnceWhenTheGatewayDies() {
    TandemClient client = connectToThreeNodes();
    nodes.get(client.getGatewayAddress()).crash();
    assertMovesWithin(client, 30 * MILLISECOND);
  }

  @Test
  void followsAMoveUntilOneNamesAnUnreachableNode() {
    TandemClient client = connectToThreeNodes();
    for (String address : List.of("n2:7400", "n3:7400")) {
      sendMove(address);
      assertThat(client.getGatewayAddress()).isEqualTo(address);
    }
    nodes.get("n2:7400").crash();
    sendMove("n2:7400");
    String fallbackAddress = client.getGatewayAddress();
    assertThat(fallbackAddress).isNotNull();
    long reconnectCount = client.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS);
    sendMove("n2:7400");
    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS))
        .isEqualTo(reconnectCount);
  }

  private void sendMove(String address) {
    runUntilQuiet();
    cluster.getGateway().send(FrameType.MOVE, body -> Wire.writeString(body, address));
    scheduler.runFor(100 * MILLISECOND);
  }

  @Test
  void movesAtOnceOnGoAwayAndOnRequest() {
    TandemClient client = connectToThreeNodes();
    runUntilQuiet();
    cluster.getGateway().send(FrameType.GOAWAY, body -> body.writeByte(0).writeByte(0));
    assertMovesWithin(client, 30 * MILLISECOND);
    client.reconnect();
    assertMovesWithin(client, 30 * MILLISECOND);
  }

  @Test
  void leavesAGatewayThatWasCutOffBeforeItConnected() {
    TandemClient client = connectToThreeNodes();
    var _ = client.commit(createAppend("s", "a").build());
    expectCommits("a:1<0").getFirst().answerRefused(-1);
    assertMovesWithin(client, 30 * MILLISECOND);
    expectCommits("a:2<0");
  }

  @Test
  void leavesAPunctualGatewaySoonerThanOneThatWasLate() {
    TandemClient client = connectToThreeNodes();
    scheduler.runFor(6 * SECOND);
    String firstAddress = client.getGatewayAddress();
    nodes.get(firstAddress).pause();
    assertMovesWithin(client, 550 * MILLISECOND);
    nodes.get(firstAddress).resume();

    scheduler.runFor(6 * SECOND);
    String address = client.getGatewayAddress();
    // The first stall ends just before the short limit, and the second exceeds that limit.
    for (long stallMillis : new long[] {350, 750}) {
      cluster.getGateway().send(FrameType.PONG, body -> body.writeLong(0));
      scheduler.runFor(5 * MILLISECOND);
      nodes.get(address).pause();
      scheduler.runFor(stallMillis * MILLISECOND);
      nodes.get(address).resume();
      scheduler.runFor(SECOND);
    }
    assertThat(client.getGatewayAddress()).isEqualTo(address);
  }

  @Test
  void leavesASilentGatewayAfterAboutASecond() {
    TandemClient client = connectToThreeNodes();
    nodes.get(client.getGatewayAddress()).pause();
    scheduler.runFor(700 * MILLISECOND);
    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS)).isZero();
    assertMovesWithin(client, 450 * MILLISECOND);
  }

  @Test
  void doesNotCountItsOwnPausesAsSilence() {
    TandemClient client = connectToThreeNodes();
    clientProcess.pause();
    scheduler.runFor(5 * SECOND);
    clientProcess.resume();
    client.setReading(false);
    scheduler.runFor(20 * SECOND);
    client.setReading(true);
    scheduler.runFor(20 * SECOND);
    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void refusedTrimOrDeleteHasAKnownOutcomeOnlyIfSentOnce(
      boolean isDelete, boolean isRetransmitted) {
    TandemClient client = connect(createBuilder());
    var call = isDelete ? client.delete("s") : client.trim("s", 1);
    runUntilQuiet();
    if (isRetransmitted) {
      cluster.getGateway().close();
      runUntilQuiet();
    }
    cluster.getGateway().refuseRequest(ErrorDetail.of(ErrorCode.PERMISSION_DENIED, "refused"));
    assertThat(awaitError(call).isOutcomeKnown()).isEqualTo(!isRetransmitted);
  }

  @Test
  void refusesANodeOfAnotherCluster() {
    TandemClient client = connect(createBuilder());
    cluster.clusterId = FakeCluster.CLUSTER_ID + 1;
    client.reconnect();
    assertThat(awaitError(client.whenConnected()).getCode()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void namesTheAddressWhenNoServerIsReachable() {
    nodes.get("n1:7400").crash();
    TandemClient client = createBuilder().build();
    var commit = client.commit(createAppend("s", "a").build());
    assertThat(awaitError(client.whenConnected())).hasMessageContaining("n1:7400");
    assertThat(awaitError(client.stat("s"))).hasMessageContaining("n1:7400");
    assertThat(awaitError(commit))
        .hasMessageContaining("n1:7400")
        .returns(true, TandemException::isOutcomeKnown);
  }

  @Test
  void failsAtOnceWithAWrongSecret() {
    cluster.secret = "expected";
    TandemClient client = createBuilder().token("other").build();
    assertThat(awaitError(client.admin("status", "{}")).getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(scheduler.getNanos()).isLessThan(100 * MILLISECOND);
  }

  @Test
  void waitsForAServerThatIsDownWhileAnotherRefusesTheSecret() {
    cluster.secret = "old";
    TandemClient client = createBuilder().servers("n1:7400,n2:7400").token("new").build();
    assertThat(awaitError(client.whenConnected()).getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);

    FakeCluster updatedCluster = new FakeCluster();
    updatedCluster.secret = "new";
    startNode("n2", updatedCluster);
    await(client.whenConnected());
    assertThat(client.getGatewayAddress()).isEqualTo("n2:7400");
  }

  @Test
  void failsAtOnceWhenEveryServerRefusesTheSecret() {
    cluster.secret = "expected";
    startNode("n2", cluster);
    TandemClient client = createBuilder().servers("n1:7400,n2:7400").token("other").build();
    assertThat(awaitError(client.whenConnected()).getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(scheduler.getNanos()).isLessThan(100 * MILLISECOND);
  }

  @Test
  void sendsOnlyAdminToAnUninitializedNode() {
    cluster.clusterId = 0;
    TandemClient client = createBuilder().build();
    var _ = client.commit(createAppend("s", "a").build());
    assertThat(await(client.admin("status", "{}"))).isEqualTo("{}");
    assertThat(awaitError(client.whenConnected()).getCode()).isEqualTo(ErrorCode.NOT_INITIALIZED);
    expectCommits();

    cluster.clusterId = FakeCluster.CLUSTER_ID;
    cluster.getGateway().send(FrameType.GOAWAY, body -> body.writeByte(0).writeByte(0));
    expectCommits("a:1<0");
  }

  @Test
  void reconnectsAndResendsAfterAMalformedResult() {
    var _ = connect(createBuilder()).commit(createAppend("s", "a").build());
    expectCommits("a:1<0").getFirst().answer(CommitStatus.COMMITTED);
    expectCommits("a:1<0");
  }

  @Test
  void silentZoneDoesNotLengthenTheTimeouts() {
    IntStream.rangeClosed(2, 16).forEach(index -> startNode("n" + index, cluster));
    cluster.addresses = List.copyOf(nodes.keySet());
    List<TandemClient> clients =
        IntStream.range(0, 400).mapToObj(_ -> connect(createBuilder())).toList();
    scheduler.runFor(6 * SECOND);
    List<String> zone = cluster.addresses.subList(0, 7);

    zone.forEach(address -> network.cutLink(clientProcess.getHost(), nodes.get(address).getHost()));
    scheduler.runFor(5 * SECOND);

    assertThat(clients.stream().map(TandemClient::getGatewayAddress))
        .doesNotContainNull()
        .doesNotContainAnyElementsOf(zone);
  }
}
