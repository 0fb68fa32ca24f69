package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.session.PeerRules;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Says which copy of the cluster this disk belongs to.
 *
 * @param id {@link PeerRules#FIRST_INCARNATION}, or the id that a majority took at new addresses
 * @param address the address at which this node is a member; empty on a disk of release 0.1.0
 * @param histories by node id, for this node and each peer whose address has ever changed
 */
public record StoredIncarnation(long id, String address, Map<Integer, AddressHistory> histories) {
  /** Returns the state of a node that has just been admitted to the incarnation {@code id}. */
  public static StoredIncarnation ofNewMember(long id, String address) {
    return new StoredIncarnation(id, address, Map.of());
  }

  /** Blocks. */
  public static StoredIncarnation readFrom(KeyValueReader store) {
    byte[] value = store.get(getKey());
    if (value == null) {
      return ofNewMember(PeerRules.FIRST_INCARNATION, "");
    }
    ByteBuf input = Unpooled.wrappedBuffer(value);
    return new StoredIncarnation(
        input.readLong(), Wire.readString(input), NodeMaps.read(input, AddressHistory::read));
  }

  /** Blocks until this state is durable, and returns it. */
  public StoredIncarnation writeTo(KeyValueStore store) {
    ByteBuf output = Unpooled.buffer().writeLong(id);
    Wire.writeString(output, address);
    NodeMaps.write(output, histories, AddressHistory::write);
    store.write(batch -> batch.put(getKey(), ByteBufUtil.getBytes(output)));
    StoredMetadata.flushNodeValues(store);
    return this;
  }

  AddressHistory getHistory(int nodeId) {
    return histories.getOrDefault(nodeId, AddressHistory.UNCHANGED);
  }

  /** Also drops the histories of the nodes that match {@code isRetired}. */
  StoredIncarnation withHistory(int nodeId, AddressHistory history, IntPredicate isRetired) {
    Map<Integer, AddressHistory> changed = new TreeMap<>(histories);
    changed.keySet().removeIf(isRetired::test);
    changed.put(nodeId, history);
    return new StoredIncarnation(id, address, changed);
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE + 1);
  }
}
