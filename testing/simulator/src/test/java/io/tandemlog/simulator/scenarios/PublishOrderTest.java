package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Entry;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.state.EntryApplier;
import io.tandemlog.server.partition.state.PartitionObserver;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.partition.state.Transaction;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Applies chosen proposals and votes to one partition. A cluster cannot be made to produce a tie.
 */
class PublishOrderTest {
  private static final long CLOCK_MICROS = 1000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process =
      new SimulatedNetwork(scheduler).addHost("node").startProcess();
  private final PartitionState state =
      new PartitionState(
          0, new StreamCache(0, process.getLoop(), new MemoryStore(), () -> 100), new BlockPool());
  private final EntryApplier applier =
      new EntryApplier(state, UnpooledByteBufAllocator.DEFAULT, new CacheWarmer(), () -> {});
  private final List<Long> publishedClientIds = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void equalTimestampsArePublishedInOrderOfId(long earlierClientId, long laterClientId) {
    state.setObserver(
        new PartitionObserver() {
          @Override
          public void onWriteResolved(Stream stream, Transaction transaction) {
            publishedClientIds.add(transaction.getClientId());
          }
        });
    applyOperation(createPrepare(earlierClientId));
    applyOperation(createPrepare(laterClientId));
    long laterProposal = state.getClock();

    applyOperation(new Operation.Decide(0, laterProposal));
    assertThat(publishedClientIds)
        .isEqualTo(earlierClientId < laterClientId ? List.of(1L) : List.of());
    applyOperation(new Operation.Decide(1, laterProposal));
    assertThat(publishedClientIds).containsExactly(1L, 2L);
  }

  @Test
  void storedAdvanceClockRaisesLaterProposals() {
    applyOperation(new Operation.AdvanceClock(CLOCK_MICROS + 2000));
    applyOperation(createPrepare(1));

    assertThat(state.getClock()).isGreaterThan(CLOCK_MICROS + 2000);
  }

  private static Prepare createPrepare(long clientId) {
    StreamWrite write =
        new StreamWrite(
            1,
            new StreamName("inbox".getBytes(UTF_8)),
            StreamWrite.ANY_OFFSET,
            List.of(),
            new int[] {10});
    return new Prepare(
        new TransactionId(clientId, 1),
        CLOCK_MICROS,
        0,
        1,
        false,
        new int[] {1},
        0,
        0,
        null,
        new StreamWrite[] {write});
  }

  private void applyOperation(Operation operation) {
    ByteBuf entry = Unpooled.buffer();
    Entry.writeHeader(entry, CLOCK_MICROS);
    Entry.writeOperation(entry, operation);
    byte[] operations = ByteBufUtil.getBytes(entry);
    boolean[] isApplied = {false};
    while (!isApplied[0]) {
      process.getLoop().execute(() -> isApplied[0] = applier.apply(operations, 1));
      scheduler.runFor(SECOND);
    }
  }
}
