package io.tandemlog.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Function;

/** Loads, exports and imports a {@link ListMachine}, whose store has one key per value. */
record ListMachineFactory(TestCluster cluster, TestNode node, LoopContext context)
    implements StateMachine.Factory {
  private static final int TABLE = StoreKeys.FIRST_STATE_MACHINE_TABLE;

  /** Few, so that a short list takes more chunks than one window holds. */
  private static final int VALUES_PER_CHUNK = 16;

  /** Returns the key of an optional value that only snapshots use. */
  static byte[] getLargeValueKey(int groupId) {
    return StoreKeys.getTableStart(groupId, TABLE + 1);
  }

  static void putValue(KeyValueStore.Batch batch, int groupId, int offset, long value) {
    batch.put(
        StoreKeys.allocateKey(groupId, TABLE, Integer.BYTES).putInt(offset).array(),
        ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  static LongArrayList readValues(KeyValueReader store, int groupId) {
    LongArrayList values = new LongArrayList();
    store.scan(
        StoreKeys.getTableStart(groupId, TABLE),
        StoreKeys.getTableStart(groupId, TABLE + 1),
        (_, value) -> values.add(ByteBuffer.wrap(value).getLong()));
    return values;
  }

  @Override
  public Function<Replica, StateMachine> load(int groupId, KeyValueReader store) {
    LongArrayList values = readValues(store, groupId);
    return replica -> {
      ListMachine machine = new ListMachine(cluster, context, replica, values);
      node.machines.put(groupId, machine);
      return machine;
    };
  }

  @Override
  public StateMachine.SnapshotExporter openExporter(
      int groupId, KeyValueReader store, SharedLog log) {
    if (cluster.damagedExporters.contains(node)) {
      throw new IllegalStateException("injected failure in group " + groupId);
    }
    long startPosition = log.getStartPosition();
    byte[] largeValue = store.get(getLargeValueKey(groupId));
    Iterator<Long> values = readValues(store, groupId).iterator();
    return part -> {
      assertThat(log.getStartPosition()).as("start of a pinned log").isEqualTo(startPosition);
      for (int i = 0; i < VALUES_PER_CHUNK && values.hasNext(); i++) {
        part.getLogData().writeLong(values.next());
      }
      node.exportedPartCount++;
      if ((!values.hasNext() || cluster.repeatsLargeValue) && largeValue != null) {
        part.addValue(getLargeValueKey(groupId), largeValue);
      }
      return values.hasNext();
    };
  }

  @Override
  public StateMachine.SnapshotImporter openImporter(int groupId) {
    int[] nextOffset = {0};
    return (chunk, chunkPosition, batch) -> {
      ByteBuf logged = Unpooled.buffer();
      assertThat(context.log().read(chunkPosition, chunk.readableBytes(), logged)).isTrue();
      assertThat(logged.equals(chunk)).as("chunk is in the log").isTrue();
      while (chunk.isReadable()) {
        putValue(batch, groupId, nextOffset[0]++, chunk.readLong());
      }
    };
  }
}
