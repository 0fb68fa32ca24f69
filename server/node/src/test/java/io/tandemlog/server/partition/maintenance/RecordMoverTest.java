package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordMoverTest {
  private static final StreamName NAME = new StreamName(new byte[] {'s'});
  private static final int PARENT_ID = 0;
  private static final int CHILD_ID = 1;

  @Test
  void outdatedMoveOfAChildDoesNotUndoTheMirroredMoveOfItsParent() {
    MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
    storage.getLog().recover(0, (_, _) -> {});
    MirroringStore store = new MirroringStore(storage.getStore());
    store.addMirror(new TableMirror(PARENT_ID, CHILD_ID, _ -> true));
    IndexChunk chunk = new IndexChunk(0, 1);
    chunk.set(0, 10, 8, 1, 1);
    store.write(batch -> chunk.store(batch, PARENT_ID, NAME));
    RecordMover mover =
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

    mover.appendCopy(
        new RecordMove(PARENT_ID, NAME, 1, chunk.getLocation(0)), Unpooled.copyLong(1));
    // The child had its own copy when the plan was made. A write of the parent has replaced it.
    mover.appendCopy(
        new RecordMove(CHILD_ID, NAME, 1, new RecordLocation(0, 20, 8, 1)), Unpooled.copyLong(1));
    storage.commitAll();
    mover.commit(() -> {});

    assertThat(PartitionKeys.findChunk(store, CHILD_ID, NAME, 0).getPosition(0))
        .isEqualTo(PartitionKeys.findChunk(store, PARENT_ID, NAME, 0).getPosition(0))
        .isNotEqualTo(10);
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
