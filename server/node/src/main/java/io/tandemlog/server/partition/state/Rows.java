package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.index.LastExpiry;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.replication.api.SplitPoint;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The format of the operations section of a partition's entries: {@code format:u8 clock:i64
 * ceiling:i64 recovery_number:i32}, and then rows of {@code type:u8 body:bytes}. A prepared
 * transaction is named by its ordinal, the number of PREPARE rows before its own. {@link
 * EntryApplier} and {@link LiveTransactions} read what the methods here write.
 */
public final class Rows {
  /** The entries of earlier formats start with a zero byte. */
  static final int FORMAT = 1;

  public static final int HEADER_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  // The bodies of these types start with a stream's name.
  static final int PUBLISH = 1;
  static final int TRIM = 2;
  static final int DELETE = 3;
  static final int EPOCH = 4;
  static final int EXPIRE = 6;
  static final int RESTORE_STREAM = 14;
  static final int RESTORE_RECORDS = 15;

  /** The unused types up to this one are reserved for other changes of one stream. */
  static final int LAST_STREAM_TYPE = 15;

  static final int PREPARE = 16;
  static final int DECIDE = 17;
  static final int ABORT = 18;
  static final int KEY = 19;
  static final int MARK = 20;
  static final int RESULT = 21;
  static final int FINISH = 22;
  static final int HORIZON = 23;
  static final int ARCHIVE_CLIENT = 24;
  static final int RESTORE_CLIENT = 25;
  static final int DEPENDENCY = 26;
  static final int TIMELINE = 27;
  static final int SPLIT = 28;
  static final int RESTORE_STAGE = 40;
  static final int RESTORE_KEY = 41;
  static final int ARCHIVE = 42;

  private Rows() {}

  /** No leader publishes above a committed {@code ceiling}, or proposes below an inherited one. */
  public static void writeHeader(ByteBuf output, long clock, long ceiling, int recoveryNumber) {
    output.writeByte(FORMAT).writeLong(clock).writeLong(ceiling).writeInt(recoveryNumber);
  }

  /** Returns how many of {@code rows}, which have no header, change a stream. */
  public static int countStreamRows(ArrayWriter rows) {
    int count = 0;
    for (ArrayReader input = new ArrayReader(rows.getArray(), 0);
        input.getIndex() < rows.getSize(); ) {
      count += input.readByte() <= LAST_STREAM_TYPE ? 1 : 0;
      input.skipBytes(input.readVarintAsInt());
    }
    return count;
  }

  /** A yes vote. Its records follow those of the entry's earlier PREPARE rows in the payload. */
  public static void writePrepare(ArrayWriter output, long proposal, Prepare prepare) {
    byte[] encoded = prepare.getEncoded();
    output.writeByte(PREPARE).writeVarint(Long.BYTES + (long) encoded.length);
    output.writeLong(proposal).writeRange(encoded, 0, encoded.length);
  }

  /** A commit timestamp that has to be in the log before the transaction is published. */
  public static void writeDecide(
      ArrayWriter output, long ordinal, long timestamp, boolean isMixed) {
    int startIndex = beginRow(output, DECIDE);
    output
        .writeVarint(ordinal)
        .writeLong(timestamp)
        .writeByte(isMixed ? 1 : 0)
        .endSection(startIndex);
  }

  /** The abort of a prepared transaction. */
  public static void writeAbort(ArrayWriter output, long ordinal, Vote vote) {
    writeRow(
        output,
        ABORT,
        body -> {
          Wire.writeVarint(body, ordinal);
          vote.toLogged().write(body);
        });
  }

  /**
   * One stream's part of a commit. It repeats the write, so that applying it reads no PREPARE. A
   * write with a trim has the {@code trimStamp} at that offset.
   */
  public static void writePublish(
      ArrayWriter output, long ordinal, PendingWrite write, @Nullable RecordStamp trimStamp) {
    int startIndex = beginRow(output, PUBLISH);
    output.writeRange(write.encoded, write.startIndex, write.endIndex);
    output.writeVarint(ordinal).writeVarint(write.writeIndex).writeVarint(write.payloadIndex);
    output.writeVarint(write.offset).writeLong(write.timestamp);
    if (trimStamp != null) {
      writeStamp(output, trimStamp);
    }
    output.endSection(startIndex);
  }

  /** An idempotency key with the offsets in all streams, or none if a recovery has lost some. */
  public static void writeKey(
      ArrayWriter output,
      long ordinal,
      IdempotencyKey key,
      long timestamp,
      long[] offsets,
      long[] peerIds) {
    int startIndex = beginRow(output, KEY);
    key.writeNameAndDigest(output.writeVarint(ordinal));
    output
        .writeLong(timestamp)
        .writeVarints(key.layout().toStoredOffsets(offsets))
        .writeVarints(peerIds)
        .endSection(startIndex);
  }

  /**
   * Raises the low-water mark. The ordinals that it passes stop being live, except for {@code
   * keptOrdinals}, and so do {@code releasedOrdinals}, which this or an earlier row has kept.
   */
  public static void writeMark(
      ArrayWriter output, long mark, long[] keptOrdinals, long[] releasedOrdinals) {
    int startIndex = beginRow(output, MARK);
    output
        .writeVarint(mark)
        .writeVarints(keptOrdinals)
        .writeVarints(releasedOrdinals)
        .endSection(startIndex);
  }

  /**
   * The answer to repeats of an id that is not live. For an id without a PREPARE it is a fence.
   *
   * @param watermark the client's, or 0 if it is unknown or a PREPARE row has it
   */
  public static void writeResult(
      ArrayWriter output, long clientId, TransactionResult result, long watermark) {
    writeRow(
        output,
        RESULT,
        body -> {
          result.write(body.writeLong(clientId));
          Wire.writeVarint(body, watermark);
        });
  }

  public static void writeFinish(ArrayWriter output, Finish finish) {
    writeRow(output, FINISH, finish::write);
  }

  /** Ids that were first submitted before {@code horizonMicros} become obsolete. */
  public static void writeHorizon(ArrayWriter output, long horizonMicros) {
    writeRow(output, HORIZON, body -> body.writeLong(horizonMicros));
  }

  /** Moves a client's history from memory to the store, with each result under its own key. */
  public static void writeArchiveClient(ArrayWriter output, long clientId) {
    writeRow(output, ARCHIVE_CLIENT, body -> body.writeLong(clientId).writeBoolean(true));
  }

  /** Returns a client's history to memory. With a null {@code archived} the history is empty. */
  public static void writeRestoreClient(
      ArrayWriter output, long clientId, @Nullable KeyResult archived) {
    writeRow(
        output,
        RESTORE_CLIENT,
        body -> {
          body.writeLong(clientId);
          if (archived == null) {
            new ClientHistory().write(body);
          } else {
            ClientHistory.writeArchived(archived, body);
          }
        });
  }

  /** An entry of another partition, on which this entry or a later one may rely. */
  public static void writeDependency(ArrayWriter output, Dependency dependency) {
    int startIndex = beginRow(output, DEPENDENCY);
    output.writeVarint(dependency.partitionId()).writeVarint(dependency.timelineId());
    output
        .writeVarint(dependency.entryIndex())
        .writeByte(dependency.isUnverified() ? 1 : 0)
        .endSection(startIndex);
  }

  /** Returns a whole entry that replaces the timelines of {@code state}, and keeps its header. */
  public static ByteBuf encodeTimelineEntry(PartitionState state, Timelines timelines) {
    return encodeEntry(state, TIMELINE, timelines::write);
  }

  /** Returns the entry that seals the partition. */
  public static ByteBuf encodeSplitEntry(PartitionState state, SplitPoint point) {
    return encodeEntry(state, SPLIT, point::write);
  }

  private static ByteBuf encodeEntry(PartitionState state, int rowType, Consumer<ByteBuf> encoder) {
    ByteBuf operations = Unpooled.buffer();
    writeHeader(operations, state.clock, state.ceiling, state.recoveryNumber);
    ArrayWriter row = new ArrayWriter();
    writeRow(row, rowType, encoder);
    row.copyTo(operations);
    return operations;
  }

  /** Raises a stream's first offset. {@code stamp} is that of the last trimmed record. */
  public static void writeTrim(
      ArrayWriter output, StreamName name, long firstOffset, RecordStamp stamp) {
    int startIndex = beginRow(output, TRIM);
    writeStamp(output.writeBytes(name.getBytes()).writeVarint(firstOffset), stamp)
        .endSection(startIndex);
  }

  /** Seals a stream, and trims all of it. {@code stamp} is that of its last record. */
  public static void writeDelete(ArrayWriter output, StreamName name, RecordStamp stamp) {
    int startIndex = beginRow(output, DELETE);
    writeStamp(output.writeBytes(name.getBytes()), stamp).endSection(startIndex);
  }

  /**
   * Expires a stream, unless a transaction above {@code cutoff} has changed it. If the time of its
   * last change is unknown, the row's replaces it.
   */
  public static void writeExpire(ArrayWriter output, StreamName name, long cutoff) {
    int startIndex = beginRow(output, EXPIRE);
    output.writeBytes(name.getBytes()).writeLong(cutoff).endSection(startIndex);
  }

  /** Like {@link #writeExpire}, and keeps a {@link LastExpiry}. It needs format level 2. */
  public static void writeIdleExpire(
      ArrayWriter output, StreamName name, LastExpiry.IdleState idle) {
    int startIndex = beginRow(output, EXPIRE);
    output.writeBytes(name.getBytes()).writeLong(idle.activity());
    output.writeBytes(idle.endCursorHashes().toByteArray()).endSection(startIndex);
  }

  /** Counts an event after which the offsets that an earlier leader delivered may differ. */
  public static void writeEpoch(ArrayWriter output, StreamName name) {
    int startIndex = beginRow(output, EPOCH);
    output.writeBytes(name.getBytes()).endSection(startIndex);
  }

  private static ArrayWriter writeStamp(ArrayWriter output, RecordStamp stamp) {
    return output
        .writeLong(stamp.timestamp())
        .writeVarint(stamp.ordinal())
        .writeInt(stamp.checksum());
  }

  static int beginRow(ArrayWriter output, int type) {
    return output.writeByte(type).beginSection();
  }

  private static void writeRow(ArrayWriter output, int type, Consumer<ByteBuf> encoder) {
    ByteBuf body = Unpooled.buffer(64);
    encoder.accept(body);
    output.writeByte(type).writeBytes(ByteBufUtil.getBytes(body));
  }
}
