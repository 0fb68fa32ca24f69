package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.storage.SharedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Gives stored records a new position in the log: appends the copies, then updates the index. */
public final class RecordMover {

  private static final long SYNC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LoopContext context;
  private final int partitionId;
  private final List<Move> moves = new ArrayList<>();

  private record Move(StreamName name, RecordLocation source, long newPosition, int checksum) {}

  private record ChangedChunk(StreamName name, IndexChunk chunk) {}

  RecordMover(LoopContext context, int partitionId) {
    this.context = context;
    this.partitionId = partitionId;
  }

  /**
   * Returns whether a record of the log is the copy of a stored record that was damaged. Only data
   * formats 1 to 4 have such copies.
   */
  public static boolean isDamagedCopy(ByteBuffer logRecord) {
    return logRecord.hasRemaining()
        && logRecord.get(0) == (byte) RecordType.RECORD_COPY
        && !StoredRecord.isIntact(Unpooled.wrappedBuffer(logRecord), 1, logRecord.remaining() - 1);
  }

  /**
   * Appends a copy of the verified {@code record}, on any thread. Returns false if the log's buffer
   * is full.
   */
  boolean appendCopy(StreamName name, RecordLocation source, ByteBuf record) {
    long position =
        context
            .log()
            .append(Unpooled.wrappedBuffer(new byte[] {(byte) RecordType.RECORD_COPY}), record);
    if (position != SharedLog.BUFFER_FULL) {
      moves.add(new Move(name, source, position + 1, record.getInt(record.readerIndex())));
    }
    return position != SharedLog.BUFFER_FULL;
  }

  /** Points the index at the copies once they are durable, and then runs {@code onDone}. */
  void commit(Runnable onDone) {
    if (moves.isEmpty()) {
      onDone.run();
    } else if (context.log().getSyncedPosition() > moves.getLast().newPosition) {

      // This worker also writes checkpoints, so nothing changes a chunk between its read and write.
      context.loop().runInStoreOrder(this::updateIndex, _ -> onDone.run());
    } else {
      context.log().requestSync();
      context.loop().schedule(SYNC_POLL_NANOS, () -> commit(onDone));
    }
  }

  private int updateIndex() {
    List<ChangedChunk> changed = new ArrayList<>();
    for (Move move : moves) {
      if (!isInLastChunk(move, changed)) {
        PartitionKeys.scanChunks(
            context.store(),
            partitionId,
            move.name,
            move.source.offset(),
            chunk -> !changed.add(new ChangedChunk(move.name, chunk)));
      }
      if (isInLastChunk(move, changed)) {
        IndexChunk chunk = changed.getLast().chunk;
        if (move.source.position() == chunk.getPosition(move.source.offset())) {
          chunk.setLocation(move.source.offset(), move.newPosition, move.checksum);
        }
      }
    }
    moves.clear();
    // A crash keeps a prefix of the store's writes, so this one comes first.
    CopyEndPosition.raisePosition(context.store(), context.log().getSyncedPosition());

    context
        .store()
        .write(batch -> changed.forEach(next -> next.chunk.store(batch, partitionId, next.name)));
    return changed.size();
  }

  private static boolean isInLastChunk(Move move, List<ChangedChunk> chunks) {
    ChangedChunk last = chunks.isEmpty() ? null : chunks.getLast();
    return last != null
        && last.name.equals(move.name)
        && move.source.offset() >= last.chunk.getFirstOffset()
        && move.source.offset() < last.chunk.getEndOffset();
  }
}
