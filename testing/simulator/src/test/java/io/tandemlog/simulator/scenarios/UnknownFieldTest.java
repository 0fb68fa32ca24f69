package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames of a later client, with tagged fields that the node does not know. */
class UnknownFieldTest {
  private static final int OPTIONAL_TAG = 200;
  private static final int REQUIRED_TAG = 201;

  private final Scenario scenario = Scenario.startUnreplicated(1, 2);
  private final RawClient client = new RawClient(scenario, scenario.cluster.getNode(0));

  @Test
  void commitIsRefusedOnlyForARequiredField() {
    assertThat(commitWithField(1, REQUIRED_TAG).status()).isEqualTo(CommitStatus.REFUSED);
    assertThat(commitWithField(2, OPTIONAL_TAG)).isEqualTo(RawClient.Result.ofCommitted(0L));

    assertThat(client.commit(RawClient.Commit.of(3, "x", "a").withKey("k")).status())
        .isEqualTo(CommitStatus.DUPLICATE);
    assertOneRefusal();
  }

  @ParameterizedTest
  @CsvSource({
    FrameType.STAT + ", 0100010161",
    FrameType.LIST_STREAMS + ", 01000005",
    FrameType.TRIM + ", 010161010000000000000000",
    FrameType.DELETE + ", 0101610000000000000000",
    FrameType.EXPLAIN + ", 010161",
    FrameType.ADMIN + ", 0106737461747573027b7d"
  })
  void requestIsRefusedOnlyForARequiredField(int frameType, String bodyHex) {
    client.commit(RawClient.Commit.of(1, "x", "a"));
    Consumer<ByteBuf> bodyWriter = body -> body.writeBytes(ByteBufUtil.decodeHexDump(bodyHex));

    sendWithField(frameType, bodyWriter, REQUIRED_TAG);
    assertThat(scenario.cluster.waitFor(scenario.connectClient().stat("a")))
        .isEqualTo(new StreamState(0, 1, false, Map.of()));
    client.getReceivedFrameTypes().clear();
    sendWithField(frameType, bodyWriter, OPTIONAL_TAG);

    assertThat(client.getReceivedFrameTypes()).contains(FrameType.RESPONSE);
    assertOneRefusal();
  }

  @Test
  void followIsRefusedOnlyForARequiredField() {
    Consumer<ByteBuf> bodyWriter =
        body -> body.writeBytes(ByteBufUtil.decodeHexDump("000161000000000000"));

    sendWithField(FrameType.FOLLOW_OPEN, bodyWriter, REQUIRED_TAG);
    client.sendFrame(FrameType.FOLLOW_CLOSE, body -> body.writeByte(0));
    sendWithField(FrameType.FOLLOW_OPEN, bodyWriter, OPTIONAL_TAG);

    assertThat(client.getReceivedFrameTypes()).containsOnlyOnce(FrameType.FOLLOW_OPENED);
    assertThat(client.getReceivedFrameTypes())
        .containsSubsequence(FrameType.FOLLOW_ENDED, FrameType.FOLLOW_OPENED);
  }

  private void assertOneRefusal() {
    assertThat(client.getErrors())
        .extracting(ErrorDetail::code)
        .containsExactly(ErrorCode.UNSUPPORTED_VERSION);
  }

  private RawClient.Result commitWithField(long sequence, int tag) {
    RawClient.Commit commit = RawClient.Commit.of(sequence, "x", "a").withKey("k");
    long nowMicros = scenario.cluster.getNode(0).getNode().getClusterView(0).getClusterMicros();
    sendWithField(FrameType.COMMIT, body -> commit.writeBody(body, nowMicros), tag);
    return client.awaitResult(commit);
  }

  private void sendWithField(int frameType, Consumer<ByteBuf> bodyWriter, int tag) {
    client.sendFrame(
        frameType,
        bodyWriter.andThen(body -> TaggedFields.writeField(body, tag, value -> value.writeInt(7))));
    scenario.runFor(2 * Scheduler.SECOND);
  }
}
