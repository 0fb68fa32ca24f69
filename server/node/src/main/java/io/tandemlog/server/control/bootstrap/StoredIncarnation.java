package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.session.PeerRules;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which copy of the cluster this disk belongs to.
 *
 * @param id {@link PeerRules#FIRST_INCARNATION}, or the id that a majority took at new addresses
 * @param address the address at which this node is a member, or else at which the disk got its id;
 *     empty on a disk of release 0.1.0
 * @param histories by node id, for this node and each peer whose address has ever changed
 * @param joinAddresses the join list with which this node was last part of a majority of this
 *     incarnation; null on a disk of data format 4 or below
 * @param unseenIds the members that have had no session with this node since it took {@code id}
 * @param formerAddresses the join list and the members' addresses of the incarnation that the disk
 *     has left, which may still run there
 */
public record StoredIncarnation(
    long id,
    String address,
    Map<Integer, AddressHistory> histories,
    @Nullable List<String> joinAddresses,
    List<Integer> unseenIds,
    List<String> formerAddresses) {
  /** Returns the state of a node that has just been admitted to the incarnation {@code id}. */
  public static StoredIncarnation ofNewMember(long id, String address, List<String> joinAddresses) {
    return new StoredIncarnation(id, address, Map.of(), joinAddresses, List.of(), List.of());
  }

  /** Blocks. */
  public static StoredIncarnation readFrom(KeyValueReader store) {
    byte[] value = store.get(getKey());
    if (value == null) {
      return new StoredIncarnation(
          PeerRules.FIRST_INCARNATION, "", Map.of(), null, List.of(), List.of());
    }
    ByteBuf input = Unpooled.wrappedBuffer(value);
    return new StoredIncarnation(
        input.readLong(),
        Wire.readString(input),
        NodeMaps.read(input, AddressHistory::read),
        input.isReadable() ? Announcement.readAddresses(input) : null,
        input.isReadable() ? NodeIds.read(input) : List.of(),
        input.isReadable() ? Announcement.readAddresses(input) : List.of());
  }

  /** Blocks until this state is durable, and returns it. */
  public StoredIncarnation writeTo(KeyValueStore store) {
    ByteBuf output = Unpooled.buffer().writeLong(id);
    Wire.writeString(output, address);
    NodeMaps.write(output, histories, AddressHistory::write);
    if (joinAddresses != null) {
      Announcement.writeAddresses(output, joinAddresses);
      NodeIds.write(output, unseenIds);
      Announcement.writeAddresses(output, formerAddresses);
    }
    store.write(batch -> batch.put(getKey(), ByteBufUtil.getBytes(output)));
    StoreKeys.flushNodeValues(store);
    return this;
  }

  AddressHistory getHistory(int nodeId) {
    return histories.getOrDefault(nodeId, AddressHistory.UNCHANGED);
  }

  StoredIncarnation withAddresses(String newAddress, List<String> newJoinAddresses) {
    return new StoredIncarnation(
        id, newAddress, histories, newJoinAddresses, unseenIds, formerAddresses);
  }

  /** Returns the state in another incarnation, of which {@code metadata} knows nothing yet. */
  StoredIncarnation withId(long newId, ClusterMetadata metadata) {
    boolean wasEstablished = joinAddresses != null && !joinAddresses.isEmpty();
    Set<String> addresses = new TreeSet<>(wasEstablished ? joinAddresses : formerAddresses);
    metadata.nodes().values().forEach(node -> addresses.add(node.getAddress()));
    List<Integer> memberIds = List.copyOf(metadata.nodes().keySet());
    return new StoredIncarnation(
        newId, address, histories, List.of(), memberIds, List.copyOf(addresses));
  }

  /** Records what a node has reported, and drops the nodes that match {@code isRetired}. */
  StoredIncarnation withHistory(int nodeId, AddressHistory history, IntPredicate isRetired) {
    Map<Integer, AddressHistory> changed = new TreeMap<>(histories);
    changed.keySet().removeIf(isRetired::test);
    changed.put(nodeId, history);
    List<Integer> remainingIds =
        unseenIds.stream().filter(other -> other != nodeId && !isRetired.test(other)).toList();
    return new StoredIncarnation(
        id, address, changed, joinAddresses, remainingIds, formerAddresses);
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE + 1);
  }
}
