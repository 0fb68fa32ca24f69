package io.tandemlog.server.control.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The copy of the cluster that this disk belongs to, and the settings of its last start.
 *
 * @param id see {@link ClusterIdentity#incarnationId}
 * @param address the advertised address; empty on a disk of release 0.1.0
 * @param joinAddresses the join list; null on a disk of data format 4 or below
 */
public record StoredIncarnation(long id, String address, @Nullable List<String> joinAddresses) {
  /** Blocks. */
  public static StoredIncarnation readFrom(KeyValueReader store) {
    byte[] value = store.get(getKey());
    if (value == null) {
      return new StoredIncarnation(ClusterIdentity.FIRST_INCARNATION, "", null);
    }
    ByteBuf input = Unpooled.wrappedBuffer(value);
    long id = input.readLong();
    String address = Wire.readString(input);
    skipAddressHistories(input);
    return new StoredIncarnation(
        id, address, input.isReadable() ? Welcome.readAddresses(input) : null);
  }

  /** Blocks until this value is durable. */
  public void writeTo(KeyValueStore store) {
    ByteBuf output = Unpooled.buffer().writeLong(id);
    Wire.writeString(output, address);
    Wire.writeVarint(output, 0); // The count of address histories.
    if (joinAddresses != null) {
      Welcome.writeAddresses(output, joinAddresses);
    }
    store.write(Exemption.FIXED_SIZE, batch -> batch.put(getKey(), ByteBufUtil.getBytes(output)));
    StoreKeys.flushNodeValues(store);
  }

  /** Data formats 4 and 5 store a list of (start count, change id) for each moved node id. */
  private static void skipAddressHistories(ByteBuf input) {
    for (int nodeCount = Wire.readLength(input); nodeCount > 0; nodeCount--) {
      Wire.readVarint(input);
      for (int changeCount = Wire.readLength(input); changeCount > 0; changeCount--) {
        Wire.readVarint(input);
        input.skipBytes(Long.BYTES);
      }
    }
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE + 1);
  }
}
