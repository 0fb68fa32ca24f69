package io.tandemlog.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.node.ConnectionAcceptor;
import io.tandemlog.server.node.runtime.LoopGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The acceptor and the session layer on real threads and loopback sockets. */
class SocketSessionTest {
  private static final MessageType<ByteBuf> MESSAGE_TYPE =
      MessageType.ofView(
          MessageId.RAFT,
          Lane.COMMIT,
          () -> input -> input,
          (body, output) -> output.writeBytes(body));

  private static final ClusterIdentity CLUSTER_ID = new ClusterIdentity(5, 0);
  private static final String SECRET = "correct secret";
  private static final byte[] IDENTITY = new byte[ClientIds.IDENTITY_BYTES];
  private static final int TIMEOUT_SECONDS = 30;
  private static final int MAX_CLIENTS_PER_LOOP = 2;
  private static final int LOOP_COUNT = 3;

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void startNodes() throws IOException {
    first = new TestNode(1);
    second = new TestNode(2);
    first.sessions.setAddress(2, second.address);
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    first.group.close();
    second.group.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void messagesOfEverySizeArriveIntactAndInOrder() throws InterruptedException {
    List<byte[]> payloads = new ArrayList<>();
    Random random = new Random(1);
    for (int size :
        List.of(
            0, 1, 1015, 1016, 65_525, 65_526, 65_527, 200_000, Messenger.MAX_MESSAGE_BYTES, 9)) {
      byte[] payload = new byte[size];
      random.nextBytes(payload);
      payloads.add(payload);
      first.send(2, payload);
    }
    for (byte[] payload : payloads) {
      assertThat(Arrays.equals(second.messages.poll(TIMEOUT_SECONDS, SECONDS), payload))
          .as("%d bytes", payload.length)
          .isTrue();
    }
    second.send(1, new byte[] {4});
    assertThat(first.messages.poll(TIMEOUT_SECONDS, SECONDS)).containsExactly(4);
  }

  @Test
  void thirdNodeRelaysWhenTheDirectDialFails() throws Exception {
    TestNode third = new TestNode(3);
    try (LoopGroup _ = third.group) {
      first.sessions.setAddress(2, "none");
      first.sessions.setAddress(3, third.address);
      third.sessions.setAddress(2, second.address);
      first.send(3, new byte[1]);
      assertThat(third.messages.poll(TIMEOUT_SECONDS, SECONDS)).hasSize(1);

      byte[] payload = new byte[300_000];
      new Random(2).nextBytes(payload);
      byte[] received = null;
      // The failed direct dial drops the first attempts.
      for (int attempt = 0; received == null && attempt < TIMEOUT_SECONDS * 10; attempt++) {
        first.send(2, payload);
        received = second.messages.poll(100, TimeUnit.MILLISECONDS);
      }
      assertThat(Arrays.equals(received, payload)).isTrue();
    }
  }

  @Test
  void fewBytesPrecedeAControlFrameOnASlowLink() throws Exception {
    Socket socket = sendHello(createPeerHandshake(2).toHello(CLUSTER_ID, SECRET, 0));
    socket.setReceiveBufferSize(64 << 10);
    assertThat(readFrame(socket).readUnsignedByte()).isEqualTo((short) PeerFrames.ACCEPT);
    second.send(9, new byte[1_000_000]);
    int precedingBytes = readFrame(socket).readableBytes();

    // The delivery of the empty message shows that the node has handled the PING.
    ByteBuf frames = Unpooled.buffer().writeInt(1).writeByte(PeerFrames.PING);
    frames.writeInt(10).writeByte(PeerFrames.MESSAGES + PeerFrames.getIndex(Lane.COMMIT));
    frames.writeInt(0).writeByte(MessageId.RAFT.getCode()).writeInt(MessageTargets.ofLoop(2));
    socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
    assertThat(second.messages.poll(TIMEOUT_SECONDS, SECONDS)).isEmpty();

    for (ByteBuf frame = readFrame(socket);
        frame.getUnsignedByte(0) != PeerFrames.PONG;
        frame = readFrame(socket)) {
      precedingBytes += frame.readableBytes();
    }
    assertThat(precedingBytes).isLessThan(512 << 10);
  }

  @Test
  void newerClientIsAcceptedIfItsVersionRangeOverlaps() throws Exception {
    Hello hello =
        new Hello(1, 9, 0xFF, Hello.ROLE_CLIENT, 0, SECRET, IDENTITY, TaggedFields.NONE)
            .withField(200, value -> value.writeLong(1));

    assertThat(readFrame(sendHello(hello)).readByte()).isEqualTo((byte) FrameType.WELCOME);
  }

  @Test
  void clientOfProtocol1IsRefusedWithTheRemedy() throws Exception {
    // The HELLO of release 0.2.0: versions 1 to 1, features 15, and no cluster id or credential.
    String frame = "0000002301" + "544e444d01010f00" + "00".repeat(9) + "10" + "07".repeat(16);

    assertRefused(
        connect(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(frame))),
        ErrorCode.UNSUPPORTED_VERSION,
        "version 2, and the caller versions 1 to 1; upgrade the client library");
  }

  @Test
  void badHandshakesGetAnErrorThatNamesTheCause() throws Exception {
    assertRefused(
        sendHello(Hello.ofClient(0, "wrong", IDENTITY)), ErrorCode.UNAUTHENTICATED, "credential");
    assertRefused(
        sendHello(createPeerHandshake(2).toHello(CLUSTER_ID, "", 0)),
        ErrorCode.UNAUTHENTICATED,
        "credential");
    assertRefused(sendHello(Hello.ofClient(6, SECRET, IDENTITY)), ErrorCode.WRONG_CLUSTER, "0005");
    assertRefused(
        sendHello(Hello.ofClient(5, SECRET, IDENTITY).withIncarnation(9)),
        ErrorCode.WRONG_CLUSTER,
        "0005-0000000000000009");
    assertRefused(
        sendHello(createPeerHandshake(2).toHello(ClusterIdentity.NONE, SECRET, 0)),
        ErrorCode.WRONG_CLUSTER,
        "0005");
    assertRefused(
        sendHello(createPeerHandshake(3).toHello(CLUSTER_ID, SECRET, 0)),
        ErrorCode.INVALID_REQUEST,
        "node 2");
    assertRefused(
        sendHello(new Hello(3, 4, 0, 0, 0, SECRET, IDENTITY, TaggedFields.NONE)),
        ErrorCode.UNSUPPORTED_VERSION,
        "3 to 4; upgrade all nodes");
    assertRefused(
        sendHello(Hello.ofClient(0, SECRET, IDENTITY).withField(201, _ -> {})),
        ErrorCode.UNSUPPORTED_VERSION,
        "required field 201");
    assertRefused(
        sendHello(Hello.ofClient(0, SECRET, new byte[3])), ErrorCode.MALFORMED_FRAME, "3 bytes");
    assertRefused(
        connect(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", UTF_8)),
        ErrorCode.MALFORMED_FRAME,
        "frame length");
    assertRefused(connect(Unpooled.buffer().writeInt(0)), ErrorCode.MALFORMED_FRAME, "length is 0");
    assertRefused(
        connect(Unpooled.buffer().writeInt(3).writeByte(FrameType.HELLO).writeShort(1)),
        ErrorCode.MALFORMED_FRAME,
        "last field");
    assertRefused(
        connect(Unpooled.buffer().writeInt(1).writeByte(FrameType.PING)),
        ErrorCode.MALFORMED_FRAME,
        "expected HELLO");
    assertSessionWorks();
  }

  @Test
  void malformedSessionFramesCloseOnlyTheirSession() throws Exception {
    assertSessionWorks();
    List<ByteBuf> inputs =
        List.of(
            Unpooled.buffer().writeInt(1 << 20),
            Unpooled.buffer().writeInt(1).writeByte(200),
            Unpooled.buffer().writeInt(4).writeByte(PeerFrames.MESSAGES).writeMedium(0),
            Unpooled.buffer().writeInt(10).writeByte(PeerFrames.MESSAGES).writeInt(50).writeZero(5),
            Unpooled.buffer().writeInt(10).writeByte(PeerFrames.FRAGMENT).writeInt(-1).writeZero(5),
            Unpooled.buffer().writeInt(6).writeByte(PeerFrames.CREDIT).writeByte(9).writeInt(1));
    // Each input has its own node id, because a node declines a peer that it is redialing.
    int sourceNodeId = 9;
    for (ByteBuf input : inputs) {
      Socket socket =
          sendHello(createPeerHandshake(sourceNodeId++, 2).toHello(CLUSTER_ID, SECRET, 0));
      assertThat(readFrame(socket).readUnsignedByte()).isEqualTo((short) PeerFrames.ACCEPT);
      socket.getOutputStream().write(ByteBufUtil.getBytes(input));
      // Until it closes the session, the node may use it as a relay to redial an earlier id.
      ByteBuf frames = Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes());
      while (frames.isReadable()) {
        ByteBuf frame = frames.readSlice(frames.readInt());
        assertThat(frame.readUnsignedByte())
            .isEqualTo((short) (PeerFrames.MESSAGES + PeerFrames.getIndex(Relay.LANE)));
      }
    }
    assertSessionWorks();
    assertThat(second.resetNodeIds).contains(9).doesNotContain(1);
  }

  @Test
  void connectionLimitRefusesClientsButNotPeers() throws Exception {
    for (int i = 0; i < LOOP_COUNT * MAX_CLIENTS_PER_LOOP; i++) {
      // A connection with the same identity would replace the earlier one.
      byte[] identity = IDENTITY.clone();
      identity[0] = (byte) (i + 1);
      assertThat(readFrame(sendHello(Hello.ofClient(0, SECRET, identity))).readByte())
          .isEqualTo((byte) FrameType.WELCOME);
    }
    assertRefused(
        sendHello(Hello.ofClient(0, SECRET, IDENTITY)), ErrorCode.OVERLOADED, "limit of 6");
    assertSessionWorks();
  }

  @Test
  void escapedExceptionStopsAllLoopsBeforeTheyFlush() throws Exception {
    assertSessionWorks();
    NodeLoop loop = first.group.getLoops().get(1);
    loop.execute(
        () -> {
          first.sendOnLoop(2, new byte[1]);
          throw new IllegalStateException("broken invariant");
        });
    assertThat(failures.poll(TIMEOUT_SECONDS, SECONDS)).hasMessage("broken invariant");
    assertThat(second.resetNodeIds.poll(TIMEOUT_SECONDS, SECONDS)).isEqualTo(1);
    assertThat(second.messages).isEmpty();
  }

  @Test
  void addressInUseIsReported() {
    assertThatThrownBy(
            () ->
                new LoopGroup(first.address, 1, CycleSettings.DEFAULT, null, null, failures::add)
                    .close())
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot listen on " + first.address);
  }

  private void assertSessionWorks() throws InterruptedException {
    first.send(2, new byte[] {1, 2});
    assertThat(second.messages.poll(TIMEOUT_SECONDS, SECONDS)).containsExactly(1, 2);
  }

  @Test
  void peerOfAnEarlierReleaseIsRefused() throws Exception {
    byte[] current = createPeerHandshake(2).toHello(CLUSTER_ID, SECRET, 0).identity();
    byte[] identity = Arrays.copyOf(current, current.length - 3 * Long.BYTES - 1);
    identity[identity.length - 1] = 2;
    Hello hello = Hello.ofPeer(CLUSTER_ID.clusterId(), SECRET, identity);
    assertRefused(
        sendHello(hello),
        ErrorCode.MALFORMED_FRAME,
        "message version 2, expected " + MessageVersions.BUILD.min());
  }

  /**
   * Returns the handshake of a node 9, whose address does not parse, so that it is never dialed.
   */
  private PeerHandshake createPeerHandshake(int targetNodeId) {
    return createPeerHandshake(9, targetNodeId);
  }

  private PeerHandshake createPeerHandshake(int sourceNodeId, int targetNodeId) {
    return new PeerHandshake(
        sourceNodeId,
        targetNodeId,
        1,
        1 + sockets.size(),
        false,
        1 << 20,
        "none",
        new PeerHandshake.Origin(1, 1, 0, MessageVersions.BUILD));
  }

  private Socket sendHello(Hello hello) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    hello.writeFrame(frame);
    return connect(frame);
  }

  private Socket connect(ByteBuf firstBytes) throws IOException {
    Socket socket =
        new Socket(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), second.group.getPort());
    sockets.add(socket);
    socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
    socket.getOutputStream().write(ByteBufUtil.getBytes(firstBytes));
    return socket;
  }

  private static ByteBuf readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return Unpooled.wrappedBuffer(input.readNBytes(input.readInt()));
  }

  private static void assertRefused(Socket socket, ErrorCode code, String messagePart)
      throws IOException {
    ByteBuf frame = readFrame(socket);
    assertThat(frame.readByte()).isEqualTo((byte) FrameType.CONNECTION_ERROR);
    ErrorDetail error = ErrorDetail.read(frame);
    assertThat(error.code()).isEqualTo(code);
    assertThat(error.message()).contains(messagePart).doesNotContain(SECRET);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  private final class TestNode {
    final LoopGroup group =
        new LoopGroup("127.0.0.1:0", LOOP_COUNT, CycleSettings.DEFAULT, null, null, failures::add);
    final String address = "127.0.0.1:" + group.getPort();
    final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> resetNodeIds = new LinkedBlockingQueue<>();
    final SessionLayer sessions;

    TestNode(int nodeId) throws IOException {
      Duration timeout = Duration.ofSeconds(TIMEOUT_SECONDS);
      SessionSettings settings =
          new SessionSettings(
              timeout,
              timeout,
              timeout,
              1 << 20,
              1 << 20,
              64 << 20,
              LOOP_COUNT * MAX_CLIENTS_PER_LOOP,
              true);
      List<NodeLoop> loops = group.getLoops();
      List<Counters> counters = loops.stream().map(_ -> new Counters()).toList();
      SharedSecret secret = new SharedSecret(SECRET, false);
      sessions =
          new SessionLayer(
              loops,
              counters,
              new NodeIdentity(CLUSTER_ID, nodeId, nodeId, System.nanoTime(), address),
              settings,
              secret);
      sessions
          .getMessenger(2)
          .register(MESSAGE_TYPE, (_, _, body) -> messages.add(ByteBufUtil.getBytes(body)));
      sessions
          .getMessenger(2)
          .addListener(
              new Messenger.Listener() {
                @Override
                public void onPeerReset(int peerId) {
                  resetNodeIds.add(peerId);
                }
              });
      ConnectionAcceptor acceptor =
          new ConnectionAcceptor(
              loops,
              counters,
              settings,
              secret,
              (loopIndex, connection, _, _) ->
                  PeerFrames.send(
                      connection, loops.get(loopIndex).getAllocator(), FrameType.WELCOME, _ -> {}));
      acceptor.attachSessions(sessions);
      group.startAccepting(acceptor::createHandler);
    }

    void send(int nodeId, byte[] payload) {
      group.getLoops().get(1).execute(() -> sendOnLoop(nodeId, payload));
    }

    void sendOnLoop(int nodeId, byte[] payload) {
      Messenger messenger = sessions.getMessenger(1);
      messenger.begin(nodeId, MessageTargets.ofLoop(2), MESSAGE_TYPE).writeBytes(payload);
      messenger.end();
    }
  }
}
