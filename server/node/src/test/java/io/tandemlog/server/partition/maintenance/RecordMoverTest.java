package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.store.MirroringStore;
import io.tandemlog.server.replication.store.TableMirror;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordMoverTest {
  private static final StreamName NAME = new StreamName(new byte[] {'s'});
  private static final int PARENT_ID = 0;
  private static final int CHILD_ID = 1;

  private final MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
  private final MirroringStore store = new MirroringStore(storage.getStore());
  private final RecordMover mover =
      new RecordMover(
          new LoopContext(
              createInlineLoop(),
              null,
              null,
              storage.getLog(),
              store,
              null,
              null,
              null,
              null,
              null,
              null));

  @BeforeEach
  void recoverLog() {
    storage.getLog().recover(0, (_, _) -> {});
  }

  @Test
  void outdatedMoveOfAChildDoesNotUndoTheMirroredMoveOfItsParent() {
    store.addMirror(new TableMirror(PARENT_ID, CHILD_ID, _ -> true));
    IndexChunk chunk = storeChunk(NAME, 1);

    appendCopy(new RecordMove(PARENT_ID, NAME, 1, chunk.getLocation(0)), 1);
    // The child had its own copy when the plan was made. A write of the parent has replaced it.
    appendCopy(new RecordMove(CHILD_ID, NAME, 1, new RecordLocation(0, 20, 8, 1)), 1);
    commitCopies();

    assertThat(PartitionKeys.findChunk(store, CHILD_ID, NAME, 0).getPosition(0))
        .isEqualTo(PartitionKeys.findChunk(store, PARENT_ID, NAME, 0).getPosition(0))
        .isNotEqualTo(10);
  }

  @Test
  void twoStepsThatChangeOneChunkKeepBothChanges() {
    StreamName laterName = new StreamName(new byte[] {'t'});
    IndexChunk chunk = storeChunk(NAME, 2);
    IndexChunk laterChunk = storeChunk(laterName, 1);

    appendCopy(new RecordMove(PARENT_ID, NAME, 2, chunk.getLocation(0)), 1);
    appendCopy(new RecordMove(PARENT_ID, laterName, 1, laterChunk.getLocation(0)), 2);
    appendCopy(new RecordMove(PARENT_ID, NAME, 2, chunk.getLocation(1)), 3);
    commitCopies();

    assertThat(List.of(readRecord(NAME, 0), readRecord(laterName, 0), readRecord(NAME, 1)))
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void copiesOfOneFrameAreAdjacent() {
    IndexChunk chunk = storeChunk(NAME, 2);

    mover.appendCopies(
        List.of(
            new RecordMove(PARENT_ID, NAME, 2, chunk.getLocation(0)),
            new RecordMove(PARENT_ID, NAME, 2, chunk.getLocation(1))),
        Unpooled.copyLong(5L << Integer.SIZE, 6L << Integer.SIZE));
    commitCopies();

    IndexChunk moved = PartitionKeys.findChunk(store, PARENT_ID, NAME, 0);
    assertThat(moved.getLocation(1))
        .isEqualTo(new RecordLocation(1, moved.getPosition(0) + Long.BYTES, Long.BYTES, 6));
    assertThat(readRecord(NAME, 1)).isEqualTo(6L << Integer.SIZE);
  }

  private IndexChunk storeChunk(StreamName name, int recordCount) {
    IndexChunk chunk = new IndexChunk(0, recordCount);
    for (int offset = 0; offset < recordCount; offset++) {
      chunk.set(offset, 10 + 100L * offset, Long.BYTES, 1, 1);
    }
    store.write(batch -> chunk.store(batch, PARENT_ID, name));
    return chunk;
  }

  private void appendCopy(RecordMove move, long record) {
    mover.appendCopies(List.of(move), Unpooled.copyLong(record));
  }

  private void commitCopies() {
    storage.commitAll();
    mover.commit(() -> {});
  }

  private long readRecord(StreamName name, long offset) {
    ByteBuf record = Unpooled.buffer();
    long position = PartitionKeys.findChunk(store, PARENT_ID, name, offset).getPosition(offset);
    assertThat(storage.getLog().read(position, Long.BYTES, record)).isTrue();
    return record.readLong();
  }

  /** Returns a loop that runs each timer and each job at once. */
  @SuppressWarnings("unchecked")
  private static NodeLoop createInlineLoop() {
    return (NodeLoop)
        Proxy.newProxyInstance(
            NodeLoop.class.getClassLoader(),
            new Class<?>[] {NodeLoop.class},
            (_, _, arguments) -> {
              if (arguments[1] instanceof Runnable task) {
                task.run();
              } else {
                ((Consumer<Object>) arguments[1]).accept(((Supplier<?>) arguments[0]).get());
              }
              return null;
            });
  }
}
