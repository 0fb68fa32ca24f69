package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.commit.LeaderClock;
import io.tandemlog.server.partition.read.StreamBarriers;
import io.tandemlog.server.partition.state.EvictedStreams;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.storage.memory.MemoryStore;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads wait for the pending writes of one stream, which resolve in a chosen order. */
class StreamBarriersTest {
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
          () -> 1 << 20,
          Budget.createRoot(1 << 20, 0),
          Budget.createRoot(Budget.UNLIMITED, 0),
          new EvictedStreams(0));
  private final PendingWrite.Parser parser = new PendingWrite.Parser(streams);
  private final LeaderClock clock = new LeaderClock(null, 0);
  private final StreamBarriers barriers =
      new StreamBarriers(
          new LoopContext(
              loop, null, null, null, store, new Counters(), MemoryPool.createUnlimited(), 1 << 20),
          streams,
          clock,
          1 << 30);
  private final List<PendingWrite> pending = new ArrayList<>();

  private static final class Read {
    final List<PendingWrite> awaitedWrites = new ArrayList<>();
    boolean isAnswered;
    boolean isRefused;
  }

  @BeforeEach
  void inspectStore() {
    streams.inspectStore(store);
  }

  /** Allocation is the measure of work that does not depend on the machine's speed. */
  @Test
  void workOfAResolvedWriteDoesNotGrowWithTheWaitingReads() {
    int writeCount = 1000;
    int readCount = 20_000;
    for (int i = 0; i < writeCount; i++) {
      addWrite(/* leadMicros= */ 0);
    }
    int[] answeredCount = {0};
    for (int i = 0; i < readCount / 2; i++) {
      barriers.awaitPending(NAME, /* needsCursors= */ true, () -> {}, _ -> answeredCount[0]++);
      barriers.awaitTimestamp(
          NAME, clock.getMicros(), /* needsCursors= */ true, () -> {}, _ -> answeredCount[0]++);
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    while (pending.size() > 1) {
      resolveWrite(0);
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / writeCount)
        .isLessThan(readCount / 4);
    assertThat(answeredCount[0]).isZero();
    resolveWrite(0);
    assertThat(answeredCount[0]).isEqualTo(readCount);
  }

  @Test
  void readIsAnsweredExactlyWhenItsWritesHaveResolvedAlsoIfEarlierReadsExpire() {
    Random random = new Random(1);
    List<Read> waiting = new ArrayList<>();
    int refusedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      switch (random.nextInt(4)) {
        case 0 -> {
          if (pending.size() < 12) {
            addWrite(/* leadMicros= */ random.nextBoolean() ? 0 : random.nextInt(10));
          }
        }
        case 1 -> {
          if (!pending.isEmpty()) {
            resolveWrite(random.nextInt(pending.size()));
          }
        }
        case 2 -> waiting.add(startRead(random));
        default -> scheduler.runFor(random.nextInt(1000) * MILLISECOND);
      }
      for (Read read : waiting) {
        assertThat(read.isAnswered).isEqualTo(Collections.disjoint(read.awaitedWrites, pending));
        refusedCount += read.isRefused ? 1 : 0;
      }
      waiting.removeIf(read -> read.isAnswered || read.isRefused);
    }
    assertThat(refusedCount).isGreaterThan(100);
  }

  private Read startRead(Random random) {
    Read read = new Read();
    long timestamp = clock.getMicros();
    boolean awaitsAll = random.nextBoolean();
    if (awaitsAll) {
      barriers.awaitPending(
          NAME, /* needsCursors= */ true, () -> read.isRefused = true, _ -> read.isAnswered = true);
    } else {
      timestamp -= random.nextInt(10);
      barriers.awaitTimestamp(
          NAME,
          timestamp,
          /* needsCursors= */ true,
          () -> read.isRefused = true,
          _ -> read.isAnswered = true);
    }
    for (PendingWrite write : pending) {
      if (awaitsAll || write.getTimestamp() <= timestamp) {
        read.awaitedWrites.add(write);
      }
    }
    return read;
  }

  private void addWrite(long leadMicros) {
    clock.raiseTo(clock.getMicros() + 1);
    pending.add(
        PendingWrites.addWrite(
            parser, clock.getMicros(), clock.getMicros(), clock.getMicros() + leadMicros));
  }

  private void resolveWrite(int index) {
    PendingWrite write = pending.remove(index);
    write.stream.getOverlay().closeWrite(write, Vote.ABORT);
    write.stream.getOverlay().discardWrite(write);
    barriers.onWriteResolved(write);
    barriers.onStreamAdvanced(write.stream);
  }
}
