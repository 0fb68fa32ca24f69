package io.tandemlog.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.KeyValueStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Random;

/** A replicated list of numbers, which checks the contract of {@link StateMachine} as it runs. */
final class ListMachine implements StateMachine {
  final LongArrayList values;
  private final TestCluster cluster;
  private final LoopContext context;
  private final Replica replica;
  private final GroupHistory history;
  private final ArrayDeque<Long> proposedValues = new ArrayDeque<>();
  private int storedCount;
  private int backlogCount;
  private boolean isLeader;
  private boolean isRefused;
  private boolean isCheckpointing;
  private boolean isClosed;

  ListMachine(TestCluster cluster, LoopContext context, Replica replica, LongArrayList values) {
    this.cluster = cluster;
    this.context = context;
    this.replica = replica;
    this.values = values;
    this.history = cluster.getHistory(replica.getGroupId());
    this.storedCount = values.size();
    for (int i = 0; i < storedCount; i++) {
      history.checkValue(i, values.getLong(i));
    }
  }

  /** Proposes {@code count} new values if this is the leader, waiting whenever one is refused. */
  void proposeValues(int count) {
    if (isLeader) {
      backlogCount += count;
      proposeBacklog();
    }
  }

  /** Starts a read, which must see every value that any replica had applied before it. */
  void readValues() {
    int expectedCount = history.values.size();
    replica.confirmLeadership(
        () -> {
          assertThat(values.size())
              .as("values seen by a read")
              .isGreaterThanOrEqualTo(expectedCount);
          history.confirmedReadCount++;
        });
  }

  void requestCheckpoint() {
    replica.requestCheckpoint();
  }

  boolean hasPendingProposals() {
    return backlogCount > 0 || !proposedValues.isEmpty();
  }

  @Override
  public boolean apply(long index, byte[] operations, long payloadPosition) {
    assertThat(isClosed).isFalse();
    if (cluster.random.nextInt(50) == 0
        || context.cluster().getLocalNodeId() == cluster.blockedNodeId) {
      context
          .loop()
          .schedule(cluster.scheduler.drawDelay(Scheduler.MILLISECOND), replica::resumeApply);
      return false;
    }
    long value = ByteBuffer.wrap(operations).getLong();
    ByteBuf expectedPayload = createPayload(value);
    ByteBuf payload = Unpooled.buffer();
    assertThat(context.log().read(payloadPosition, expectedPayload.readableBytes(), payload))
        .isTrue();
    assertThat(payload.equals(expectedPayload)).as("payload of entry %d is intact", index).isTrue();
    if (isLeader) {
      assertThat(value).as("value applied by an active leader").isEqualTo(proposedValues.poll());
    }
    history.checkValue(values.size(), value);
    values.add(value);
    return true;
  }

  @Override
  public void onLeaderStart() {
    assertThat(isLeader || isClosed).isFalse();
    isLeader = true;
  }

  @Override
  public void onLeaderStop() {
    assertThat(isLeader).isTrue();
    isLeader = false;
    isRefused = false;
    backlogCount = 0;
    proposedValues.clear();
  }

  @Override
  public void onProposeReady() {
    assertThat(isLeader).isTrue();
    isRefused = false;
    proposeBacklog();
  }

  @Override
  public Checkpoint startCheckpoint() {
    assertThat(isCheckpointing || isClosed).isFalse();
    isCheckpointing = true;
    int firstOffset = storedCount;
    long[] unstored = values.subList(firstOffset, values.size()).toLongArray();
    return new Checkpoint() {
      @Override
      public void write(KeyValueStore.Batch batch) {
        for (int i = 0; i < unstored.length; i++) {
          ListMachineFactory.putValue(batch, replica.getGroupId(), firstOffset + i, unstored[i]);
        }
      }

      @Override
      public void onWritten() {
        assertThat(isClosed).isFalse();
        isCheckpointing = false;
        storedCount = firstOffset + unstored.length;
      }
    };
  }

  @Override
  public void close() {
    assertThat(isLeader).isFalse();
    isClosed = true;
  }

  private void proposeBacklog() {
    while (backlogCount > 0 && !isRefused) {
      long value = cluster.random.nextLong(Long.MAX_VALUE);
      isRefused = !replica.propose(Unpooled.copyLong(value), createPayload(value));
      if (!isRefused) {
        backlogCount--;
        proposedValues.add(value);
      }
    }
  }

  private ByteBuf createPayload(long value) {
    byte[] payload =
        new byte[(int) (cluster.hasOnlyLargePayloads || value % 41 == 0 ? 20_000 : value % 600)];
    new Random(value).nextBytes(payload);
    return Unpooled.wrappedBuffer(payload);
  }
}
