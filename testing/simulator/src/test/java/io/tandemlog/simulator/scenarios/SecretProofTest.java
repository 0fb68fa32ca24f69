package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.PlaintextPolicy;
import io.tandemlog.server.session.PeerFrames;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Without TLS, nodes prove the secret to each other instead of sending it. */
class SecretProofTest {
  private static final String SECRET = "the cluster's secret";

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(3, 3), SECRET);

  /** The roles of the HELLO frames of nodes that have had the secret. */
  private final Set<Integer> plaintextRoles = new HashSet<>();

  private final List<RecordedFrame> nodeFrames = new ArrayList<>();

  private record RecordedFrame(int type, ByteBuf body) {}

  @Test
  void noFrameBetweenNodesHasTheSecret() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    cluster.getNetwork().cutLink(cluster.getNode(0).getHost(), cluster.getNode(1).getHost());
    cluster.waitUntil("a relay", () -> cluster.getNode(0).getNode().countSessions(true) == 1);

    assertThat(nodeFrames).noneMatch(frame -> frame.body.toString(ISO_8859_1).contains(SECRET));
  }

  @Test
  void imitationOfAnEarlierReleaseGetsNoSecretFromMembersOrEmptyNodes() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    replaceFirstNode(this::refuseAsEarlierRelease);
    SimulatedNode emptyNode = cluster.addNode();
    emptyNode.setJoinNodes(List.of(cluster.getNode(0)));
    emptyNode.start();
    cluster.getScheduler().runFor(5 * SECOND);

    assertThat(listFrames(PeerFrames.PROOF_REQUEST)).isNotEmpty();
    assertThat(plaintextRoles).isEmpty();
  }

  @Test
  void earlierReleaseGetsTheSecretAtItsFormatLevel() {
    startCluster(FormatLevel.RELEASE_0_3_0);
    assertThat(plaintextRoles).isEmpty();
    replaceFirstNode(this::refuseAsEarlierRelease);

    cluster.waitUntil("a HELLO with the secret", () -> plaintextRoles.contains(Hello.ROLE_PEER));
  }

  @Test
  void nodeWithoutMetadataSendsTheSecretOnlyToAPeerThatHasSentIt() {
    PlaintextPolicy policy = new PlaintextPolicy();
    policy.addPlaintextPeer("peer:1");
    assertThat(policy.allowsPlaintext("peer:1")).isTrue();
    assertThat(policy.allowsPlaintext("other:1")).isFalse();

    policy.setFormatLevel(FormatLevel.RELEASE_0_3_1);
    assertThat(policy.allowsPlaintext("peer:1")).isFalse();
  }

  @Test
  void replayedProofOfAnAcceptorGetsNoHello() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    RecordedFrame proof = listFrames(PeerFrames.PROOF).getFirst();
    List<Integer> receivedTypes = replaceFirstNode(connection -> sendFrame(connection, proof));
    cluster.getScheduler().runFor(5 * SECOND);

    assertThat(receivedTypes).containsOnly(PeerFrames.PROOF_REQUEST);
  }

  @Test
  void replayedHandshakeOfACallerIsRefused() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    RecordedFrame request = listFrames(PeerFrames.PROOF_REQUEST).getFirst();
    List<RecordedFrame> hellos = listFrames(FrameType.HELLO);
    long refusedCount = cluster.getCounts().getOrDefault("security.credential_refused", 0L);
    NodeLoop loop = cluster.getNetwork().addHost("stranger").startProcess(1).getLoop(0);
    for (RecordedFrame hello : hellos) {
      var handler =
          new ScriptedHandler(
              connection -> sendFrame(connection, request),
              connection -> sendFrame(connection, hello),
              new ArrayList<>());
      loop.execute(() -> loop.connect(cluster.getNode(0).getAddress(), handler));
    }
    cluster.getScheduler().runFor(SECOND);

    assertThat(cluster.getCounts())
        .containsEntry("security.credential_refused", refusedCount + hellos.size());
  }

  private void startCluster(int formatLevel) {
    cluster.setMaxFormatLevel(formatLevel);
    cluster
        .getNetwork()
        .setFrameObserver(
            (source, _, frameType, body) -> {
              if (cluster.getNodes().stream().anyMatch(node -> node.getHost().equals(source))) {
                recordFrame(frameType, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body)));
              }
            });
    cluster.initialize();
    cluster.waitUntilReplicated();
  }

  private void recordFrame(int frameType, ByteBuf body) {
    nodeFrames.add(new RecordedFrame(frameType, body));
    Hello hello = frameType == FrameType.HELLO ? Hello.read(body.duplicate()) : null;
    if (hello != null && hello.credential().equals(SECRET)) {
      plaintextRoles.add(hello.role());
    }
  }

  private List<RecordedFrame> listFrames(int frameType) {
    return nodeFrames.stream().filter(frame -> frame.type == frameType).toList();
  }

  /** Runs another program at the node's address, and returns the types of the frames it gets. */
  private List<Integer> replaceFirstNode(Consumer<Connection> frameHandler) {
    SimulatedNode node = cluster.getNode(0);
    node.kill();
    nodeFrames.clear();
    List<Integer> receivedTypes = new ArrayList<>();
    int port = Integer.parseInt(node.getAddress().replaceAll(".*:", ""));
    node.getHost()
        .startProcess(1)
        .listen(port, _ -> new ScriptedHandler(_ -> {}, frameHandler, receivedTypes));
    return receivedTypes;
  }

  private void refuseAsEarlierRelease(Connection connection) {
    ByteBuf body = Unpooled.buffer();
    ErrorDetail.of(ErrorCode.MALFORMED_FRAME, "first frame has type 147, expected HELLO")
        .write(body);
    sendFrame(connection, new RecordedFrame(FrameType.CONNECTION_ERROR, body));
  }

  private static void sendFrame(Connection connection, RecordedFrame frame) {
    ByteBuf output = Unpooled.buffer();
    int startIndex = Wire.beginFrame(output, frame.type);
    Wire.endFrame(output.writeBytes(frame.body.duplicate()), startIndex);
    connection.write(output);
  }

  private static final class ScriptedHandler implements ConnectionHandler {
    private final Consumer<Connection> openHandler;
    private final Consumer<Connection> frameHandler;
    private final List<Integer> receivedTypes;
    private @Nullable Connection connection;

    ScriptedHandler(
        Consumer<Connection> openHandler,
        Consumer<Connection> frameHandler,
        List<Integer> receivedTypes) {
      this.openHandler = openHandler;
      this.frameHandler = frameHandler;
      this.receivedTypes = receivedTypes;
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      openHandler.accept(opened);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      receivedTypes.add(frameType);
      frameHandler.accept(requireNonNull(connection));
    }

    @Override
    public void onMalformedFrame(String description) {}

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
