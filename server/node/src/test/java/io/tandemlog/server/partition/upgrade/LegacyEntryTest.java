package io.tandemlog.server.partition.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.state.PartitionObserver;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.StateEditor;
import io.tandemlog.server.partition.state.StreamCaches;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacyEntryTest {
  private static final long CLOCK_MICROS = 1000;
  private static final int ADVANCE_CLOCK = 13;

  @Test
  void storedAdvanceClockRaisesLaterProposals() {
    PartitionState state =
        new PartitionState(0, StreamCaches.createCache(1 << 20), new BlockPool());
    LegacyExecutor executor = new LegacyExecutor(new StateEditor(state));
    ByteBuf entry = Unpooled.buffer().writeLong(CLOCK_MICROS).writeLong(CLOCK_MICROS);
    Deltas.write(entry.writeByte(ADVANCE_CLOCK), CLOCK_MICROS + 2000, CLOCK_MICROS);
    TransactionId id = new TransactionId(1, 1);

    new LegacyEntry(executor, ByteBufUtil.getBytes(entry), 0).executeOperations();
    executor.applyPrepare(
        new LegacyPrepare(
            0, id, CLOCK_MICROS, 0, false, new int[] {1}, 0, 0, null, List.of(), new byte[0]),
        0);

    assertThat(requireNonNull(executor.table.findTransaction(id)).proposal)
        .isEqualTo(CLOCK_MICROS + 2001);
  }

  @Test
  void searchByTimeUsesTheStoreAfterAConversion() {
    PartitionState state =
        new PartitionState(0, StreamCaches.createCache(1 << 20), new BlockPool());
    // Like a checkpoint, this takes the clock of the unconverted state, which is 0.
    state.setObserver(PartitionObserver.NONE);

    new StateEditor(state).startConversion(CLOCK_MICROS, 0, List.of());

    assertThat(state.mayStoreChangesAfter(CLOCK_MICROS - 1)).isTrue();
  }
}
