package io.tandemlog.server.replication.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.wire.SnapshotChunk.Fragment;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The output of one step of an export. Values go to the receiver's store, and may have any size.
 * Log data goes to its log, as one record. A part travels in fragments of bounded size.
 */
public final class SnapshotPart {
  /** A part usually exceeds {@code targetBytes} a little, and should still be one fragment. */
  private static final int MAX_FRAGMENT_FACTOR = 2;

  /** Set in the length of the values if the log data has placeholders for damaged records. */
  private static final int DAMAGE_FLAG = Integer.MIN_VALUE;

  public final List<Runnable> deferredReads = new ArrayList<>();
  private final int targetBytes;

  /** {@code length:u32}, then {@code key:bytes value:bytes} each. The log data follows. */
  private final ByteBuf values = Unpooled.buffer().writeInt(0);

  private final ByteBuf logData;

  private final boolean allowsDamage;
  private boolean hasDamage;

  public SnapshotPart(int targetBytes, boolean allowsDamage) {
    this.allowsDamage = allowsDamage;
    this.targetBytes = targetBytes;
    this.logData = Unpooled.buffer(targetBytes, SharedLog.MAX_RECORD_BYTES - Long.BYTES);
  }

  /** Adds an entry of the group's tables, which the receiver stores unchanged. */
  public void addValue(byte[] key, byte[] value) {
    Wire.writeBytes(values, key);
    Wire.writeBytes(values, value);
  }

  /** Returns the buffer for the bytes that {@link StateMachine.SnapshotImporter} receives. */
  public ByteBuf getLogData() {
    return logData;
  }

  /**
   * Adds a task that fills a range of {@link #getLogData} from the log. It runs later, in parallel
   * with the export of other parts, and must not use the store. It may throw {@link
   * LogReleasedException}.
   */
  public void deferRead(Runnable task) {
    deferredReads.add(task);
  }

  /**
   * Reports a damaged record, for which the caller then writes a placeholder that fails its
   * checksum.
   *
   * @throws CorruptionException with {@code description}, unless an operator has accepted the loss
   */
  public void reportDamage(String description) {
    if (!allowsDamage) {
      throw new CorruptionException(description);
    }
    hasDamage = true;
  }

  public boolean isFull() {
    return values.writerIndex() + logData.writerIndex() >= targetBytes;
  }

  public long getHeapBytes() {
    return (long) values.capacity() + logData.capacity();
  }

  public ByteBuf encode() {
    return Unpooled.wrappedUnmodifiableBuffer(
        values.setInt(0, (values.writerIndex() - Integer.BYTES) | (hasDamage ? DAMAGE_FLAG : 0)),
        logData);
  }

  public List<Fragment> splitIntoFragments(boolean isLastPart) {
    List<Fragment> fragments = new ArrayList<>();
    for (ByteBuf input = encode(); input.isReadable(); ) {
      ByteBuf data =
          input.readSlice(Math.min(input.readableBytes(), MAX_FRAGMENT_FACTOR * targetBytes));
      fragments.add(new Fragment(!input.isReadable(), isLastPart && !input.isReadable(), data));
    }
    return fragments;
  }

  public static boolean hasDamage(ByteBuf encoded) {
    return (encoded.getInt(0) & DAMAGE_FLAG) != 0;
  }

  /** Returns whether {@code logRecord} is imported log data that may have placeholders. */
  public static boolean isDamagedLogData(ByteBuffer logRecord) {
    return logRecord.hasRemaining() && logRecord.get(0) == RecordType.DAMAGED_SNAPSHOT_DATA;
  }

  public static ByteBuf sliceLogData(ByteBuf encoded) {
    ByteBuf input = encoded.slice();
    return input.skipBytes(input.readInt() & ~DAMAGE_FLAG).slice();
  }

  public static void storeValues(ByteBuf encoded, KeyValueStore.Batch batch) {
    ByteBuf input = encoded.slice(Integer.BYTES, encoded.getInt(0) & ~DAMAGE_FLAG);
    while (input.isReadable()) {
      batch.put(Wire.readBytes(input), Wire.readBytes(input));
    }
  }
}
