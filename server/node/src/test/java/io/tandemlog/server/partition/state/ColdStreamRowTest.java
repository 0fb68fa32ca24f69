package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.storage.memory.MemoryStore;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower applies a PUBLISH row whose stream is not in its memory. */
class ColdStreamRowTest {
  private static final StreamName NAME = new StreamName(new byte[] {'a'});

  private final MemoryStore store = new MemoryStore();
  private final PartitionState state =
      new PartitionState(
          0, new StreamCache(0, createQueueingLoop(), store, () -> 0), new BlockPool());
  private final EntryApplier applier = new EntryApplier(state, () -> {});
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long clock = 100;
  private int lookupCount;
  private int publishedCount;

  @BeforeEach
  void storeStream() {
    applyEntry(createPublication());
    checkpointAndEvict();
  }

  @Test
  void valueInTheRowReplacesTheLookup() {
    applyEntry(row -> Rows.writeTrim(row, NAME, 1, new RecordStamp(95, 1, 36)));
    checkpointAndEvict();
    lookupCount = 0;

    applyEntry(createPublication());

    assertThat(lookupCount).isZero();
    assertStoredOffsets(1, 4);
  }

  @Test
  void valueFromBeforeAStoredTrimIsIgnored() {
    Consumer<ArrayWriter> publication = createPublication();
    applyEntry(row -> Rows.writeTrim(row, NAME, 1, new RecordStamp(95, 1, 36)));
    checkpointAndEvict();

    applyEntry(publication);

    assertStoredOffsets(1, 4);
  }

  @Test
  void valueFromBeforeAnUnstoredTrimIsIgnored() {
    Consumer<ArrayWriter> publication = createPublication();
    applyEntry(row -> Rows.writeTrim(row, NAME, 1, new RecordStamp(95, 1, 36)));

    applyEntry(publication);

    assertStoredOffsets(1, 4);
  }

  /** Returns the rows for two records, from a leader that loads the stream now. */
  private Consumer<ArrayWriter> createPublication() {
    Prepare prepare = PartitionLayoutSamples.createPrepare(5 + publishedCount);
    PendingWrite write =
        new PendingWrite.Parser(StreamCaches.createCache(0))
            .parseWrites(new TransactionId(1, 5), prepare)[0];
    int ordinal = publishedCount++;
    write.offset = 2L * ordinal;
    write.timestamp = clock;
    write.loadedValue = store.get(PartitionKeys.getStreamKey(0, NAME));
    long appliedClock = clock;
    return rows -> {
      Rows.writePrepare(rows, 90, prepare);
      Rows.writePublish(rows, ordinal, write, appliedClock);
    };
  }

  private void applyEntry(Consumer<ArrayWriter> writer) {
    ArrayWriter rows = new ArrayWriter();
    writer.accept(rows);
    ByteBuf entry = Unpooled.buffer();
    Rows.writeHeader(entry, ++clock, clock, 0);
    rows.copyTo(entry);
    byte[] operations = ByteBufUtil.getBytes(entry);
    while (!applier.apply(operations, 1000)) {
      lookupCount++;
      do {
        tasks.remove().run();
      } while (!tasks.isEmpty());
    }
  }

  private void checkpointAndEvict() {
    KeyPolicy policy = new KeyPolicy(200, 0, 1_000_000, 0);
    PartitionCheckpoint checkpoint =
        new PartitionCheckpoint(
            state, StateCodec.captureState(state), store, policy, policy, () -> {}, () -> {});
    store.write(checkpoint::write);
    checkpoint.onWritten();
    applyEntry(_ -> {});
    state.streams.onEntryApplied(/* streamCount= */ 10, /* hasPreloadedStreams= */ false);
    assertThat(state.streams.find(NAME)).isNull();
  }

  private void assertStoredOffsets(long firstOffset, long nextOffset) {
    checkpointAndEvict();
    var value = StreamValueCodec.decode(store.get(PartitionKeys.getStreamKey(0, NAME)));
    assertThat(value.getFirstOffset()).isEqualTo(firstOffset);
    assertThat(value.getNextOffset()).isEqualTo(nextOffset);
  }

  /** Returns a loop that adds its deferred work and its jobs to {@link #tasks}. */
  @SuppressWarnings("unchecked")
  private NodeLoop createQueueingLoop() {
    return (NodeLoop)
        Proxy.newProxyInstance(
            NodeLoop.class.getClassLoader(),
            new Class<?>[] {NodeLoop.class},
            (_, _, arguments) -> {
              tasks.add(
                  arguments[0] instanceof Runnable task
                      ? task
                      : () ->
                          ((Consumer<Object>) arguments[2])
                              .accept(((Supplier<?>) arguments[1]).get()));
              return null;
            });
  }
}
