package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives stored records a new position in the log: appends the copies, then updates the index. */
public final class RecordMover {

  private static final long SYNC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A checkpoint waits for at most this many lookups, which take a few milliseconds. */
  private static final int MAX_CHUNKS_PER_JOB = 1024;

  /** The heap of a {@link Frame} without its moves. */
  private static final int FRAME_OVERHEAD_BYTES = 48;

  private final LoopContext context;

  /** The frames whose copies the index lacks. {@link #copies} has those of the preceding one. */
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();

  private final ArrayDeque<Copy> copies = new ArrayDeque<>();
  private final MovePage page = new MovePage();
  private long heapBytes;
  private long unsyncedBytes;

  /** Adjacent copies in the log. Each of {@code encodedMoves} has the checksum of its record. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Frame(long firstPosition, byte[] encodedMoves) {}

  private record Copy(RecordMove move, long position) {}

  /** {@code move} is the first one that has changed {@code chunk}. */
  private record ChangedChunk(RecordMove move, IndexChunk chunk) {
    boolean containsRecord(RecordMove other) {
      return move.hasSameStream(other) && chunk.containsOffset(other.source().offset());
    }

    boolean precedesRecord(RecordMove other) {
      int order = Arrays.compareUnsigned(move.name().getBytes(), other.name().getBytes());
      return move.partitionId() == other.partitionId()
          && (order < 0 || (order == 0 && chunk.getEndOffset() <= other.source().offset()));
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
        && !StoredRecord.visitRecords(Unpooled.wrappedBuffer(logRecord).skipBytes(1), (_, _) -> {});
  }

  /**
   * Appends the verified {@code records} of {@code moves} as one record of the log, on any thread.
   * Returns false if the log's buffer is full.
   */
  boolean appendCopies(List<RecordMove> moves, ByteBuf records) {
    long position =
        context
            .log()
            .append(Unpooled.wrappedBuffer(new byte[] {(byte) RecordType.RECORD_COPY}), records);
    if (position == SharedLog.BUFFER_FULL) {
      return false;
    }
    int index = records.readerIndex();
    for (RecordMove move : moves) {
      page.addMove(move.withChecksum(records.getInt(index)));
      index += move.source().length();
    }
    unsyncedBytes += records.readableBytes();
    heapBytes += FRAME_OVERHEAD_BYTES + page.getByteCount();
    frames.add(new Frame(position + 1, page.takeBytes()));
    return true;
  }

  /** Returns the heap of the copies that were appended since the last {@link #commit}. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the size of the copies that were appended since the last {@link #runWhenSynced}. */
  long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  /** Runs {@code task} once the copies so far are durable, and at the earliest after one poll. */
  void runWhenSynced(Runnable task) {
    unsyncedBytes = 0;
    context.log().requestSync();
    context
        .loop()
        .schedule(
            SYNC_POLL_NANOS,
            () -> {
              if (frames.isEmpty()
                  || context.log().getSyncedPosition() > frames.getLast().firstPosition) {
                task.run();
              } else {
                runWhenSynced(task);
              }
            });
  }

  /** Points the index at the copies once they are durable, and then runs {@code onDone}. */
  void commit(Runnable onDone) {
    heapBytes = 0;
    if (frames.isEmpty()) {
      onDone.run();
    } else {
      runWhenSynced(() -> updatePages(onDone));
    }
  }

  private void updatePages(Runnable onDone) {
    if (hasNextCopy()) {
      // This worker also writes checkpoints, so nothing changes a chunk between its read and write.
      context.loop().runInStoreOrder(this::updatePage, _ -> updatePages(onDone));
    } else {
      onDone.run();
    }
  }

  /** Decodes the next frame if {@link #copies} is empty. */
  private boolean hasNextCopy() {
    if (copies.isEmpty() && !frames.isEmpty()) {
      Frame frame = frames.remove();
      long[] position = {frame.firstPosition};
      MovePage.decodeMoves(
          frame.encodedMoves,
          move -> {
            copies.add(new Copy(move, position[0]));
            position[0] += move.source().length();
          });
    }
    return !copies.isEmpty();
  }

  private int updatePage() {
    List<ChangedChunk> changed = new ArrayList<>();
    for (int count = 0; count < MAX_CHUNKS_PER_JOB && hasNextCopy(); count++) {
      RecordMove first = copies.element().move;
      // A chunk must be read after the last write to it. The next step can change the same chunk
      // again, and a split repeats a parent's writes in its child.
      if (!changed.isEmpty() && !changed.getLast().precedesRecord(first)) {
        break;
      }
      IndexChunk chunk = findChunk(first);
      if (chunk == null) {
        copies.remove();
        continue;
      }
      ChangedChunk current = new ChangedChunk(first, chunk);
      changed.add(current);
      while (hasNextCopy() && current.containsRecord(copies.element().move)) {
        Copy copy = copies.remove();
        RecordLocation source = copy.move.source();
        if (source.position() == chunk.getPosition(source.offset())) {
          chunk.setLocation(source.offset(), copy.position, source.checksum());
        }
      }
    }
    // A crash keeps a prefix of the store's writes, so this one comes first.
    CopyEndPosition.raisePosition(context.store(), context.log().getSyncedPosition());
    context
        .store()
        .write(
            Exemption.REPLACEMENT,
            batch ->
                changed.forEach(
                    next ->
                        next.chunk.replaceStored(
                            batch,
                            next.move.partitionId(),
                            next.move.name(),
                            next.chunk.getFirstOffset())));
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
