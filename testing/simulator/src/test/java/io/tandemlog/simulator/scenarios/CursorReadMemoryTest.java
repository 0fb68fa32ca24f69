package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.commit.LeaderClock;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.read.StreamBarriers;
import io.tandemlog.server.partition.state.EvictedStreams;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CursorReadMemoryTest {
  private static final StreamName NAME = new StreamName("inbox".getBytes(UTF_8));

  private final Scheduler scheduler = new Scheduler(1);
  private final NodeLoop loop =
      new SimulatedNetwork(scheduler).addHost("node").startProcess(1).getLoop(0);
  private final MemoryStore store = new MemoryStore();
  private final StreamCache streams =
      new StreamCache(
          0,
          loop,
          store,
          () -> 16 << 10,
          Budget.createRoot(1 << 20, 0),
          Budget.createRoot(Budget.UNLIMITED, 0),
          new EvictedStreams(0));
  private final StreamBarriers barriers =
      new StreamBarriers(
          new LoopContext(
              loop, null, null, null, store, new Counters(), MemoryPool.createUnlimited(), 1 << 20),
          streams,
          new LeaderClock(null, 1),
          1 << 20);

  @Test
  void readLeavesNoCursorsInAPendingStreamBeyondTheCachesCapacity() {
    StreamState expected = storeStreamWithCursors();
    PendingWrite write = PendingWrites.addWrite(new PendingWrite.Parser(streams), 1, 1);
    List<StreamState> states = new ArrayList<>();

    barriers.awaitPending(
        NAME, /* needsCursors= */ true, () -> {}, stream -> states.add(stream.getState()));
    scheduler.runFor(SECOND);
    assertThat(states).isEmpty();
    assertThat(write.stream.getLoadedCursors().size()).as("while the read waits").isZero();

    write.stream.getOverlay().closeWrite(write, Vote.ABORT);
    write.stream.getOverlay().discardWrite(write);
    barriers.onWriteResolved(write);
    barriers.onStreamAdvanced(write.stream);
    scheduler.runFor(SECOND);
    assertThat(states).containsExactly(expected);
    assertThat(write.stream.getLoadedCursors().size()).as("after the read").isZero();
  }

  private StreamState storeStreamWithCursors() {
    Map<String, Long> cursors = new TreeMap<>();
    for (long index = 0; index < 1000; index++) {
      cursors.put("cursor-" + index, index);
    }
    StreamState state = new StreamState(0, 1, false, cursors);
    ByteBuf encoded = Unpooled.buffer();
    state.write(encoded);
    store.write(
        batch -> batch.put(PartitionKeys.getStreamKey(0, NAME), ByteBufUtil.getBytes(encoded)));
    streams.inspectStore(store);
    return state;
  }
}
