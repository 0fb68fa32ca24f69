package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.SharedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Gives stored records a new position in the log: appends the copies, then updates the index. */
public final class RecordMover {
  /** The {@code oldPosition} of a move that applies wherever the record is. */
  static final long ANY_POSITION = -1;

  /** The first byte of a copy's log record. Recovery skips types from 128 on. */
  private static final int COPY_RECORD_TYPE = 128;

  private static final long SYNC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LoopContext context;
  private final int partitionId;
  private final List<Move> moves = new ArrayList<>();

  /** The end of the last copy of a damaged record since the last commit, or 0. */
  private long damageEndPosition;

  private record Move(StreamName name, long offset, long oldPosition, long newPosition) {}

  private record ChangedChunk(StreamName name, IndexChunk chunk) {}

  RecordMover(LoopContext context, int partitionId) {
    this.context = context;
    this.partitionId = partitionId;
  }

  /** Returns whether a record of the log is the copy of a stored record that was damaged. */
  public static boolean isDamagedCopy(ByteBuffer logRecord) {
    return logRecord.hasRemaining()
        && logRecord.get(0) == (byte) COPY_RECORD_TYPE
        && !StoredRecord.isIntact(Unpooled.wrappedBuffer(logRecord), 1, logRecord.remaining() - 1);
  }

  /** Appends a copy, on any thread. Returns false if the log's buffer is full. */
  boolean appendCopy(StreamName name, long offset, long oldPosition, ByteBuf record) {
    long position =
        context.log().append(Unpooled.wrappedBuffer(new byte[] {(byte) COPY_RECORD_TYPE}), record);
    if (position != SharedLog.BUFFER_FULL) {
      moves.add(new Move(name, offset, oldPosition, position + 1));
      if (!StoredRecord.isIntact(record, record.readerIndex(), record.readableBytes())) {
        damageEndPosition = position + 1 + record.readableBytes();
      }
    }
    return position != SharedLog.BUFFER_FULL;
  }

  /** Points the index at the copies once they are durable, and then runs {@code onDone}. */
  void commit(Runnable onDone) {
    if (moves.isEmpty()) {
      onDone.run();
    } else if (context.log().getSyncedPosition() > moves.getLast().newPosition) {
      long startPosition = moves.getFirst().newPosition;
      // This worker also writes checkpoints, so nothing changes a chunk between its read and write.
      context
          .loop()
          .runInStoreOrder(
              this::updateIndex,
              _ -> {
                reportDamage(startPosition);
                onDone.run();
              });
    } else {
      context.log().requestSync();
      context.loop().schedule(SYNC_POLL_NANOS, () -> commit(onDone));
    }
  }

  /** The scrub may be looking for the damage at its old position, or have passed the new one. */
  private void reportDamage(long startPosition) {
    if (damageEndPosition > 0) {
      context
          .messenger()
          .send(
              context.cluster().getLocalNodeId(),
              MessageTargets.CONTROL_LOOP,
              DamageNotice.TYPE,
              new DamageNotice(startPosition, damageEndPosition));
      damageEndPosition = 0;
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
            move.offset,
            chunk -> !changed.add(new ChangedChunk(move.name, chunk)));
      }
      if (isInLastChunk(move, changed)) {
        IndexChunk chunk = changed.getLast().chunk;
        if (move.oldPosition == ANY_POSITION
            || move.oldPosition == chunk.getPosition(move.offset)) {
          chunk.setPosition(move.offset, move.newPosition);
        }
      }
    }
    moves.clear();

    context
        .store()
        .write(batch -> changed.forEach(next -> next.chunk.store(batch, partitionId, next.name)));
    return changed.size();
  }

  private static boolean isInLastChunk(Move move, List<ChangedChunk> chunks) {
    ChangedChunk last = chunks.isEmpty() ? null : chunks.getLast();
    return last != null
        && last.name.equals(move.name)
        && move.offset >= last.chunk.getFirstOffset()
        && move.offset < last.chunk.getEndOffset();
  }
}
