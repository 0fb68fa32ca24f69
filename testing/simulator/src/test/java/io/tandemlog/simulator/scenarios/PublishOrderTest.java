package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.partition.state.EvictedStreams;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.memory.MemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives one stream chosen proposals and timestamps. A cluster cannot be made to produce a tie. */
class PublishOrderTest {
  private static final long EARLIER_PROPOSAL = 1000;
  private static final long LATER_PROPOSAL = 1001;

  private final SimulatedProcess process =
      new SimulatedNetwork(new Scheduler(1)).addHost("node").startProcess(1);
  private final PendingWrite.Parser parser =
      new PendingWrite.Parser(
          new StreamCache(
              0,
              process.getLoop(0),
              new MemoryStore(),
              () -> 100,
              Budget.createRoot(1 << 20, 0),
              Budget.createRoot(Budget.UNLIMITED, 0),
              new EvictedStreams(0)));

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void equalTimestampsArePublishedInOrderOfId(long earlierClientId, long laterClientId) {
    PendingWrite earlier = addWrite(earlierClientId, EARLIER_PROPOSAL);
    PendingWrite later = addWrite(laterClientId, LATER_PROPOSAL);
    Stream stream = earlier.stream;
    PendingWrite expectedFirst = earlierClientId < laterClientId ? earlier : later;

    commitWrite(earlier);
    assertThat(stream.getFirstPending()).isSameAs(expectedFirst);
    commitWrite(later);
    for (PendingWrite write = stream.getFirstPending();
        write != null;
        write = stream.getFirstPending()) {
      stream.getOverlay().publishWrite(write, null);
    }

    assertThat(earlier.offset).isEqualTo(earlierClientId - 1);
    assertThat(later.offset).isEqualTo(laterClientId - 1);
  }

  private PendingWrite addWrite(long clientId, long proposal) {
    return PendingWrites.addWrite(parser, clientId, proposal);
  }

  private static void commitWrite(PendingWrite write) {
    write.stream.getOverlay().closeWrite(write, LATER_PROPOSAL);
    write.stream.getOverlay().setTimestamp(write, LATER_PROPOSAL);
  }
}
