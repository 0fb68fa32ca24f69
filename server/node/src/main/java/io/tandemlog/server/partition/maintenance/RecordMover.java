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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives stored records a new position in the log: appends the copies, then updates the index. */
public final class RecordMover {

  private static final long SYNC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A checkpoint waits for at most this many lookups, which take a few milliseconds. */
  private static final int MAX_CHUNKS_PER_JOB = 1024;

  private final LoopContext context;
  private final ArrayDeque<Copy> copies = new ArrayDeque<>();

  private record Copy(RecordMove move, long position, int checksum) {}

  private record ChangedChunk(int partitionId, StreamName name, IndexChunk chunk) {
    boolean containsRecord(RecordMove move) {
      return partitionId == move.partitionId()
          && name.equals(move.name())
          && chunk.containsOffset(move.source().offset());
    }
  }

  RecordMover(LoopContext context) {
    this.context = context;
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
   * is full. The records of a stream must come together and in order.
   */
  boolean appendCopy(RecordMove move, ByteBuf record) {
    long position =
        context
            .log()
            .append(Unpooled.wrappedBuffer(new byte[] {(byte) RecordType.RECORD_COPY}), record);
    if (position != SharedLog.BUFFER_FULL) {
      copies.add(new Copy(move, position + 1, record.getInt(record.readerIndex())));
    }
    return position != SharedLog.BUFFER_FULL;
  }

  boolean hasCopies() {
    return !copies.isEmpty();
  }

  /** Runs {@code task} once the copies so far are durable, and at the earliest after one poll. */
  void runWhenSynced(Runnable task) {
    context.log().requestSync();
    context
        .loop()
        .schedule(
            SYNC_POLL_NANOS,
            () -> {
              if (copies.isEmpty()
                  || context.log().getSyncedPosition() > copies.getLast().position) {
                task.run();
              } else {
                runWhenSynced(task);
              }
            });
  }

  /** Points the index at the copies once they are durable, and then runs {@code onDone}. */
  void commit(Runnable onDone) {
    runWhenSynced(() -> updatePages(onDone));
  }

  private void updatePages(Runnable onDone) {
    if (copies.isEmpty()) {
      onDone.run();
    } else {
      // This worker also writes checkpoints, so nothing changes a chunk between its read and write.
      context.loop().runInStoreOrder(this::updatePage, _ -> updatePages(onDone));
    }
  }

  private int updatePage() {
    List<ChangedChunk> changed = new ArrayList<>();
    for (int count = 0; count < MAX_CHUNKS_PER_JOB && !copies.isEmpty(); count++) {
      RecordMove first = copies.element().move;
      // A split repeats a parent's writes in its child, whose chunks must be read after them.
      if (!changed.isEmpty() && first.partitionId() != changed.getLast().partitionId) {
        break;
      }
      IndexChunk chunk = findChunk(first);
      if (chunk == null) {
        copies.remove();
        continue;
      }
      ChangedChunk current = new ChangedChunk(first.partitionId(), first.name(), chunk);
      changed.add(current);
      while (!copies.isEmpty() && current.containsRecord(copies.element().move)) {
        Copy copy = copies.remove();
        RecordLocation source = copy.move.source();
        if (source.position() == chunk.getPosition(source.offset())) {
          chunk.setLocation(source.offset(), copy.position, copy.checksum);
        }
      }
    }
    // A crash keeps a prefix of the store's writes, so this one comes first.
    CopyEndPosition.raisePosition(context.store(), context.log().getSyncedPosition());
    context
        .store()
        .write(
            batch ->
                changed.forEach(
                    next ->
                        next.chunk.replaceStored(
                            batch, next.partitionId, next.name, next.chunk.getFirstOffset())));
    return changed.size();
  }

  private @Nullable IndexChunk findChunk(RecordMove move) {
    long offset = move.source().offset();
    byte[] value =
        context
            .store()
            .get(PartitionKeys.getChunkKey(move.partitionId(), move.name(), move.chunkEndOffset()));
    IndexChunk chunk = value == null ? null : IndexChunk.decode(move.chunkEndOffset(), value);
    return chunk != null && chunk.containsOffset(offset)
        ? chunk
        : PartitionKeys.findChunk(context.store(), move.partitionId(), move.name(), offset);
  }
}
