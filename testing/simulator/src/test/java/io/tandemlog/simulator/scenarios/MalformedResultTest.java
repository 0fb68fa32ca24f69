package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MalformedResultTest {
  private final RecordingMessenger messenger = new RecordingMessenger();
  private final List<Boolean> results = new ArrayList<>();

  @Test
  void requestStaysOutstandingAfterAMalformedResult() {
    SimulatedNode node = Scenario.startCluster(3, 1).cluster.getNode(0);
    UpstreamRequests upstream =
        new UpstreamRequests(
            new LoopContext(
                node.getProcess().getLoop(0),
                messenger,
                node.getNode().getClusterView(0),
                null,
                null,
                new Counters(),
                MemoryPool.createUnlimited(),
                1 << 20));
    upstream.submitTo(
        2,
        new UpstreamRequest<>(0, CommitProtocol.CHECK_DISKS) {
          @Override
          protected MessageType.Empty createBody() {
            return MessageType.Empty.BODY;
          }

          @Override
          protected void onResult(Boolean isFull) {
            results.add(isFull);
          }
        });
    RequestResponder<Boolean> responder =
        CommitProtocol.CHECK_DISKS.createResponder(
            messenger,
            1,
            0,
            CommitProtocol.CHECK_DISKS.messageType().createDecoder().decode(messenger.lastBody),
            () -> 0);

    responder.beginResult(Lane.DELIVERY);
    assertThatThrownBy(messenger.delivery::run).isInstanceOf(MalformedMessageException.class);
    assertThat(results).isEmpty();

    responder.sendResult(Lane.DELIVERY, true);
    messenger.delivery.run();
    assertThat(results).containsExactly(true);
  }

  /** Keeps the last message, which {@code delivery} passes to the only handler. */
  private static final class RecordingMessenger implements Messenger {
    final ByteBuf lastBody = Unpooled.buffer();
    Runnable delivery;

    @Override
    public ByteBuf begin(int nodeId, Lane lane, MessageId id, int target) {
      return lastBody.clear();
    }

    @Override
    public void end() {}

    @Override
    public void cancel() {}

    @Override
    public boolean isCongested(int nodeId, Lane lane) {
      return false;
    }

    @Override
    public <M> void register(MessageType<M> type, Handler<M> handler) {
      delivery = () -> handler.onMessage(2, 0, type.createDecoder().decode(lastBody));
    }

    @Override
    public void addListener(Listener listener) {}
  }
}
