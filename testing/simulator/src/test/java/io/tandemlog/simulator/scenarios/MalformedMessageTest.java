package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.ProcessFailedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A message that cannot be decoded ends its session, and a broken invariant stops the node. */
class MalformedMessageTest {
  private static final String MALFORMED_COUNTER = "session.malformed_frame";
  private static final int PARTITION_ID = 0;

  private final Scenario scenario = Scenario.startCluster(3, 1);
  private final SimulatedNode receiver = scenario.findLeader("stream");
  private final SimulatedNode sender = scenario.listOtherNodes(receiver).getFirst();

  @ParameterizedTest
  @EnumSource
  void truncatedAndMutatedMessagesEndOnlyTheirSession(MessageId id) {
    TandemClient client = scenario.connectClient(sender);
    List<String> expectedTexts = new ArrayList<>();
    for (String hex : selectMalformedBodies(id)) {
      long resetCount = scenario.getCount("session.reset");
      sendBodies(sender, id, hex);
      scenario.cluster.waitUntil(
          "the session is reset", () -> scenario.getCount("session.reset") > resetCount);
      scenario.commit(client, appendToAll(hex, "stream"));
      expectedTexts.add(hex);
      scenario.runFor(SECOND);
    }

    assertThat(scenario.getCount(MALFORMED_COUNTER)).isPositive().isEqualTo(expectedTexts.size());
    assertThat(scenario.cluster.getNodes()).allMatch(SimulatedNode::isServing);
    assertThat(scenario.readTexts("stream")).isEqualTo(expectedTexts);
  }

  @Test
  void malformedMessageAndItsSuccessorsHaveNoEffect() {
    scenario.commit(scenario.connectClient(), appendToAll("kept", "stream"));
    ByteBuf body = Unpooled.buffer();
    StreamName name = new StreamName("stream".getBytes(UTF_8));
    StreamMessages.Trim.TYPE
        .messageType()
        .encode(new RequestType.Request<>(0, 1, new StreamMessages.Trim(name, 1, 0, 0)), body);
    String trim = ByteBufUtil.hexDump(body);

    sendBodies(sender, MessageId.TRIM, trim + "00", trim);
    scenario.runFor(SECOND);
    assertThat(scenario.readTexts("stream")).containsExactly("kept");

    sendBodies(sender, MessageId.TRIM, trim);
    scenario.runFor(SECOND);
    assertThat(scenario.readTexts("stream")).isEmpty();
  }

  @Test
  void fetchForAPartitionWithoutAnOpenReplicaIsOnlyMisrouted() {
    long misroutedCount = scenario.getCount("cluster.misrouted");
    MessageSample fetch =
        MessageSample.loadSamples().stream()
            .filter(sample -> sample.id() == MessageId.FETCH && !sample.isResult())
            .findFirst()
            .orElseThrow();

    sendBodies(sender, PARTITION_ID + 1, MessageId.FETCH, fetch.hex());
    scenario.runFor(SECOND);

    assertThat(scenario.getCount("cluster.misrouted")).isGreaterThan(misroutedCount);
    assertThat(receiver.isServing()).isTrue();
  }

  @Test
  void localMessageFromAnotherNodeIsMalformed() {
    sendBodies(sender, MessageId.GARBAGE_NOTICE, "");
    scenario.runFor(SECOND);
    assertThat(scenario.getCount(MALFORMED_COUNTER)).isEqualTo(1);
  }

  @Test
  void malformedMessageFromTheNodeItselfStopsIt() {
    sendBodies(receiver, MessageId.HEARTBEAT, "00");
    assertThatThrownBy(() -> scenario.runFor(SECOND))
        .isInstanceOf(ProcessFailedException.class)
        .hasStackTraceContaining("(HEARTBEAT)");
  }

  /** Returns undecodable variants of each sample: two truncations, a mutation and a random one. */
  private List<String> selectMalformedBodies(MessageId id) {
    Decoder<?> decoder = getType(id).createDecoder();
    Random random = new Random(id.getCode());
    List<String> bodies = new ArrayList<>();
    for (MessageSample sample : MessageSample.loadSamples()) {
      if (sample.id() == id && !sample.isResult()) {
        sample.listTruncations().reversed().stream()
            .filter(hex -> MessageSample.isRejected(decoder, hex))
            .limit(1)
            .forEach(bodies::add);
        List<String> rejected =
            sample.listMutations().stream()
                .filter(hex -> MessageSample.isRejected(decoder, hex))
                .toList();
        bodies.add(rejected.getFirst());
        bodies.add(rejected.getLast());
        bodies.add(rejected.get(random.nextInt(rejected.size())));
      }
    }
    return bodies;
  }

  private MessageType<?> getType(MessageId id) {
    return receiver.getNode().getSessionLayer().findMessageType(id);
  }

  private void sendBodies(SimulatedNode source, MessageId id, String... hexBodies) {
    int target = id.isHandledOnLoop(1) ? PARTITION_ID : MessageTargets.CONTROL_LOOP;
    sendBodies(source, target, id, hexBodies);
  }

  private void sendBodies(SimulatedNode source, int target, MessageId id, String... hexBodies) {
    Messenger messenger = source.getNode().getSessionLayer().getMessenger(0);
    source
        .getProcess()
        .getLoop(0)
        .execute(
            () -> {
              for (String hex : hexBodies) {
                messenger
                    .begin(receiver.getNode().getNodeId(), target, getType(id))
                    .writeBytes(MessageSample.parseHex(hex));
                messenger.end();
              }
            });
  }
}
