package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open follows continue although some gateway has no room for them. */
class FollowPlacementTest {
  private static final String TOKEN = "tdm_limited";

  /** The follows that use up the follow memory of a node. */
  private static final int FULL_FOLLOW_COUNT = 16_384;

  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void followsPassAGatewayWhereTheirTokenIsAtItsLimit() {
    createToken("\"max_follows\":10");
    TandemClient client = cluster.addClient(builder -> builder.token(TOKEN)).client();
    List<FollowEvents> follows = openFollows(client, 6);
    SimulatedNode first = scenario.findGateway(client);
    for (SimulatedNode node : scenario.listOtherNodes(first)) {
      openFollows(scenario.connectClient(node, TOKEN), 6);
    }

    first.kill();
    scenario.runFor(10 * SECOND);
    first.start();
    scenario.commit(scenario.connectClient(), appendToAll("text", listStreams(6)));

    follows.forEach(follow -> follow.awaitTexts(scenario, List.of("text")));
  }

  @Test
  void readOpensNoMoreFollowsThanItsTokenPermits() {
    createToken("\"max_follows\":3");
    String[] streams = listStreams(100);
    List.of("a", "b")
        .forEach(text -> scenario.commit(scenario.connectClient(), appendToAll(text, streams)));
    TandemClient client = scenario.connectClient(cluster.getNode(0), TOKEN);

    assertThat(cluster.waitFor(client.readAll(List.of(streams), Position.earliest())))
        .map(record -> record.getStream() + record.getText())
        .isEqualTo(Stream.of(streams).flatMap(name -> Stream.of(name + "a", name + "b")).toList());

    openFollows(client, 3);
    assertThat(scenario.awaitError(client.readAll(List.of(streams), Position.earliest())).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void lostConnectionDoesNotCountAgainstTheLimitsOfItsClient() {
    createToken("\"max_connections\":1");
    RawClient client = new RawClient(scenario, cluster.getNode(0), TOKEN);
    for (int i = 0; i < 4; i++) {
      client.getReceivedFrameTypes().clear();
      client.connectTo(cluster.getNode(0));
      scenario.runFor(SECOND);
      assertThat(client.getReceivedFrameTypes()).containsOnlyOnce(FrameType.WELCOME);
    }
  }

  @Test
  void followsReopenAtOnceBesideTheirLostConnection() {
    createToken("\"max_follows\":1");
    RawClient client = new RawClient(scenario, cluster.getNode(0), TOKEN);
    for (int i = 0; i < 4; i++) {
      client.connectTo(cluster.getNode(0));
      client.sendFrame(FrameType.PING, _ -> {});
      scenario.runFor(Scenario.STEP_NANOS);
      client.getReceivedFrameTypes().clear();
      // Follow 0 of the stream "s" from offset 0, without credit.
      client.sendFrame(
          FrameType.FOLLOW_OPEN, body -> body.writeBytes(new byte[] {0, 1, 's', 0, 0, 0, 0, 0, 0}));
      scenario.runFor(SECOND);
      assertThat(client.getReceivedFrameTypes()).contains(FrameType.FOLLOW_OPENED);
    }
  }

  @Test
  void balancerMovesNoClientToANodeWithoutFollowMemory() {
    TandemClient client = scenario.connectClient();
    SimulatedNode crowded = scenario.findGateway(client);
    for (SimulatedNode node : scenario.listOtherNodes(crowded)) {
      openFollows(scenario.connectClient(node), FULL_FOLLOW_COUNT);
    }
    scenario.runFor(30 * SECOND);
    openFollows(client, 1000);
    IntStream.range(0, 12).forEach(_ -> openFollows(scenario.connectClient(crowded), 1));

    scenario.runFor(30 * SECOND);

    assertThat(scenario.getCount("follow.refused")).isZero();
  }

  @Test
  void clientLeavesFullGatewaysAndMovesRarelyIfAllAreFull() {
    List<TandemClient> residents =
        cluster.getNodes().stream().map(scenario::connectClient).toList();
    residents.forEach(resident -> openFollows(resident, FULL_FOLLOW_COUNT));
    TandemClient client = scenario.connectClient();
    List<FollowEvents> follows = startFollows(client, 1000);
    scenario.runFor(30 * SECOND);
    assertThat(client.getStatistics().getCount(Counter.RECONNECTS)).isLessThanOrEqualTo(12);

    residents.stream()
        .filter(resident -> !resident.getGatewayAddress().equals(client.getGatewayAddress()))
        .findFirst()
        .orElseThrow()
        .close();

    awaitOpened(follows);
  }

  @Test
  void fewRefusedNewFollowsDoNotMoveAClient() {
    TandemClient client = scenario.connectClient();
    openFollows(client, FULL_FOLLOW_COUNT);
    long reconnectCount = client.getStatistics().getCount(Counter.RECONNECTS);

    startFollows(client, 1000);
    scenario.runFor(20 * SECOND);

    assertThat(scenario.getCount("follow.refused")).isPositive();
    assertThat(client.getStatistics().getCount(Counter.RECONNECTS)).isEqualTo(reconnectCount);
  }

  @Test
  void searchEndsOnTheNodeWithMostRoomWhereEarlierFollowsReopenFirst() {
    TandemClient client = scenario.connectClient();
    List<FollowEvents> follows = openFollows(client, 2000);
    SimulatedNode best = scenario.findGateway(client);
    openFollows(scenario.connectClient(best), FULL_FOLLOW_COUNT - 2000);
    for (SimulatedNode node : scenario.listOtherNodes(best)) {
      openFollows(scenario.connectClient(node), FULL_FOLLOW_COUNT - 500);
    }
    TandemClient writer = scenario.connectClient();

    startFollows(client, 3000);
    int servedSeconds = 0;
    for (int second = 0; second < 60; second++) {
      scenario.commit(writer, appendToAll("text", listStreams(2000)[1999]));
      scenario.runFor(SECOND);
      servedSeconds += follows.getLast().texts.size() > second ? 1 : 0;
    }

    assertThat(servedSeconds).isGreaterThan(45);
  }

  @Test
  void readLeavesRoomForOtherFollowsOfItsToken() {
    createToken("\"max_follows\":10");
    String[] streams = listStreams(100);
    scenario.commit(scenario.connectClient(), appendToAll("text", streams));
    TandemClient client = scenario.connectClient(cluster.getNode(0), TOKEN);
    scenario.network.setExtraDelay(cluster.getNode(1).getHost(), SECOND / 10);
    scenario.network.setExtraDelay(cluster.getNode(2).getHost(), SECOND / 10);
    var read = client.readAll(List.of(streams), Position.earliest());
    cluster.waitUntil(
        "the read's follows", () -> client.getStatistics().getCount(Counter.FOLLOW_OPENS) > 0);

    FollowEvents.followStream(client, streams[0], Position.earliest())
        .awaitTexts(scenario, List.of("text"));
    assertThat(cluster.waitFor(read)).hasSize(100);
  }

  @Test
  void readContinuesAStreamWhosePrefetchIsRefusedAfterAReconnect() {
    createToken("\"max_follows\":10");
    String[] streams = listStreams(3);
    Transaction.Builder transaction = Transaction.builder();
    List<String> expectedPositions = new ArrayList<>();
    for (String stream : streams) {
      for (int offset = 0; offset < 3000; offset++) {
        transaction.append(stream, "text");
        expectedPositions.add(stream + "@" + offset);
      }
    }
    scenario.commit(scenario.connectClient(), transaction);
    TandemClient client = cluster.addClient(builder -> builder.token(TOKEN)).client();
    cluster.waitFor(client.whenConnected());
    SimulatedNode gateway = scenario.findGateway(client);
    for (SimulatedNode node : scenario.listOtherNodes(gateway)) {
      openFollows(scenario.connectClient(node, TOKEN), 5);
    }
    // The first stream needs several round trips, and the others get their first window in one.
    scenario.network.setExtraDelay(gateway.getHost(), SECOND / 20);
    List<String> positions = new ArrayList<>();
    var read =
        client.read(
            List.of(streams),
            Position.earliest(),
            Long.MAX_VALUE,
            record -> positions.add(record.getStream() + "@" + record.getOffset()));
    cluster.waitUntil("several windows", () -> positions.size() > 500);

    gateway.kill();

    cluster.waitFor(read);
    assertThat(positions).isEqualTo(expectedPositions);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void readWaitsForRoomAtItsNextGateway(int recordsPerStream) {
    createToken("\"max_follows\":4");
    String[] streams = listStreams(recordsPerStream == 1 ? 200 : 10);
    TandemClient writer = scenario.connectClient();
    for (String stream : streams) {
      Transaction.Builder appends = Transaction.builder();
      IntStream.range(0, recordsPerStream).forEach(_ -> appends.append(stream, "x"));
      scenario.commit(writer, appends);
    }
    List<String> addresses =
        List.of(cluster.getNode(0).getAddress(), cluster.getNode(1).getAddress());
    TandemClient reader =
        cluster
            .addClient(
                builder ->
                    builder.servers(String.join(",", addresses)).pinGateway(true).token(TOKEN))
            .client();
    cluster.waitFor(reader.whenConnected());
    int gatewayIndex = addresses.indexOf(reader.getGatewayAddress());
    TandemClient follower = scenario.connectClient(cluster.getNode(1 - gatewayIndex), TOKEN);
    openFollows(follower, 4);
    List<Long> offsets = new ArrayList<>();
    var read =
        reader.read(
            List.of(streams),
            Position.earliest(),
            Long.MAX_VALUE,
            record -> offsets.add(record.getOffset()));
    cluster.waitUntil("a record", () -> !offsets.isEmpty());

    cluster.getNode(gatewayIndex).kill();
    scenario.runFor(3 * SECOND);
    assertThat(read).isNotDone();
    follower.close();

    cluster.waitFor(read);
    assertThat(offsets)
        .isEqualTo(
            LongStream.range(0, (long) streams.length * recordsPerStream)
                .map(index -> index % recordsPerStream)
                .boxed()
                .toList());
  }

  private void createToken(String limit) {
    String arguments =
        "{\"name\":\"limited\",\"sha256\":\"%s\",\"grants\":[\"read:\"],%s}"
            .formatted(Tokens.hashToken(TOKEN), limit);
    cluster.waitFor(scenario.connectClient().admin("token.create", arguments));
  }

  private static String[] listStreams(int count) {
    return IntStream.range(0, count).mapToObj("s-%06d"::formatted).toArray(String[]::new);
  }

  private static List<FollowEvents> startFollows(TandemClient client, int count) {
    return List.of(listStreams(count)).stream()
        .map(stream -> FollowEvents.followStream(client, stream, Position.earliest()))
        .toList();
  }

  private List<FollowEvents> openFollows(TandemClient client, int count) {
    List<FollowEvents> follows = startFollows(client, count);
    awaitOpened(follows);
    return follows;
  }

  private void awaitOpened(List<FollowEvents> follows) {
    for (FollowEvents follow : follows) {
      cluster.waitUntil("an open follow", () -> follow.openedOffset >= 0);
    }
  }
}
