package io.tandemlog.server.partition.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.EntryApplier;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.StateEditor;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCaches;
import io.tandemlog.storage.memory.MemoryStore;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StampFinderTest {
  private static final StreamName NAME = new StreamName("inbox".getBytes(UTF_8));
  private static final long[] TIMESTAMPS = {5, 5, 7, 8, 8, 8, 8, 8, 8, 9};
  private static final int[] ORDINALS = {1, 2, 1, 1, 2, 3, 4, 5, 6, 1};

  private final MemoryStore store = new MemoryStore();
  private final PartitionState state =
      new PartitionState(0, StreamCaches.createCache(1 << 20), new BlockPool());
  private final StateEditor editor = new StateEditor(state);
  private final Stream stream = editor.getStream(NAME);
  private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
  private final StampFinder finder =
      new StampFinder(
          new LoopContext(
              createLoop(),
              null,
              null,
              null,
              store,
              new Counters(),
              MemoryPool.createUnlimited(),
              1 << 20),
          state);

  @ParameterizedTest
  @CsvSource({"0, 1", "6, 1", "6, 4", "10, 1", "10, 3", "10, 10"})
  void stampsDependOnNeitherChunksNorTrims(int storedCount, int chunkSize) {
    appendRecords(storedCount, chunkSize);

    for (int firstOffset = 0; firstOffset <= TIMESTAMPS.length; firstOffset++) {
      trimAndClean(firstOffset);
      for (int offset = firstOffset; offset <= TIMESTAMPS.length; offset++) {
        assertThat(finishLookup(startLookup(offset))).isEqualTo(getExpectedStamp(offset));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void trimDuringALookupLosesNoStamp(int firstOffset) {
    appendRecords(TIMESTAMPS.length, 1);
    CompletableFuture<RecordStamp> lookup = startLookup(7);
    assertThat(lookup).isNotDone();

    trimAndClean(firstOffset);

    assertThat(finishLookup(lookup)).isEqualTo(getExpectedStamp(7));
  }

  @Test
  void trimOfAnEarlierFormatLeavesItsTransactionsOrdinalsUnknown() {
    appendRecords(TIMESTAMPS.length, 1);
    editor.trimStream(NAME, 5);
    dropChunks(5);

    assertThat(finishLookup(startLookup(5))).isEqualTo(RecordStamp.UNKNOWN);
    assertThat(finishLookup(startLookup(9))).isEqualTo(new RecordStamp(8, 0, 0));
    assertThat(finishLookup(startLookup(10))).isEqualTo(getExpectedStamp(10));
  }

  private static RecordStamp getExpectedStamp(int offset) {
    return offset == 0
        ? RecordStamp.START
        : new RecordStamp(TIMESTAMPS[offset - 1], ORDINALS[offset - 1], 0);
  }

  private void appendRecords(int storedCount, int chunkSize) {
    for (int offset = 1; offset <= TIMESTAMPS.length; offset++) {
      editor.appendRecord(stream, offset, 1, TIMESTAMPS[offset - 1]);
      if (offset == storedCount || (offset < storedCount && offset % chunkSize == 0)) {
        IndexChunk chunk = state.findRecent(stream, 0, offset);
        store.write(batch -> chunk.store(batch, 0, NAME));
        StreamCaches.discardRecentIndex(state);
      }
    }
  }

  private void trimAndClean(int firstOffset) {
    ByteBuf entry = Unpooled.buffer();
    Rows.writeHeader(entry, 10, 10, 0);
    ArrayWriter row = new ArrayWriter();
    Rows.writeTrim(row, NAME, firstOffset, getExpectedStamp(firstOffset));
    row.copyTo(entry);
    assertThat(new EntryApplier(state, () -> {}).apply(ByteBufUtil.getBytes(entry), 0)).isTrue();
    dropChunks(firstOffset);
  }

  private void dropChunks(int firstOffset) {
    store.write(
        batch -> {
          for (int endOffset = 1; endOffset <= firstOffset; endOffset++) {
            batch.delete(PartitionKeys.getChunkKey(0, NAME, endOffset));
          }
        });
  }

  private CompletableFuture<RecordStamp> startLookup(long offset) {
    CompletableFuture<RecordStamp> lookup = new CompletableFuture<>();
    finder.findStamp(stream, offset, lookup::complete);
    return lookup;
  }

  private RecordStamp finishLookup(CompletableFuture<RecordStamp> lookup) {
    while (!jobs.isEmpty()) {
      jobs.remove().run();
    }
    return lookup.resultNow();
  }

  /** Returns a loop whose time stands still, and that only queues jobs. */
  @SuppressWarnings("unchecked")
  private NodeLoop createLoop() {
    return (NodeLoop)
        Proxy.newProxyInstance(
            NodeLoop.class.getClassLoader(),
            new Class<?>[] {NodeLoop.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getNanos")) {
                return 0L;
              } else if (method.getName().equals("deferWork")) {
                return jobs.add((Runnable) arguments[0]);
              }
              assertThat(method.getName()).isEqualTo("runBlocking");
              return jobs.add(
                  () ->
                      ((Consumer<Object>) arguments[2]).accept(((Supplier<?>) arguments[1]).get()));
            });
  }
}
