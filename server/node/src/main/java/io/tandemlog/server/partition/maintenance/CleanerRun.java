package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run of the cleaner: scans every partition's index and drops its trimmed chunks, moves the few
 * untrimmed records out of the log's oldest part, and releases that part. A record that fails its
 * verification stays, and so does the log from there on: the read error may pass, or the file may
 * be restored, and no other replica need have the record.
 */
final class CleanerRun {
  static final long NO_DAMAGE = Long.MAX_VALUE;

  /** A byte is moved only if that frees this many, so that copying adds little to the writes. */
  private static final int COPY_COST = 8;

  private static final int COPY_COST_WHEN_FULL = 2;
  private static final int MAX_PAGE_COPY_BYTES = 4 << 20;

  /** Copies take space before any is freed, and the log buffer needs the rest of the reserve. */
  private static final int FREE_BYTES_PER_COPIED_BYTE = 8;

  private final LoopContext context;
  private final LogReleaser releaser;
  private final long maxCopyBytes;
  private final Listener listener;
  private final LogUsage usage;
  private final List<byte[]> trimmedChunkKeys = new ArrayList<>();
  private long releasePosition;
  private long chunkCount;
  private long pageCopyBytes;
  private boolean hasMoreToFree;

  /** The position of the damaged record that has limited the preceding run. */
  private final long previousDamagePosition;

  /** The lowest position of a record that has failed its verification in this run. */
  private long damagePosition = NO_DAMAGE;

  private long damageEndPosition;
  private final ByteBuf record = Unpooled.buffer();

  interface Listener {
    void onFinished(long chunkCount, boolean hasMoreToFree, long damagePosition);
  }

  CleanerRun(
      LoopContext context,
      LogReleaser releaser,
      long lowestNeededPosition,
      long maxCopyBytes,
      long previousDamagePosition,
      Listener listener) {
    this.previousDamagePosition = previousDamagePosition;
    this.context = context;
    this.releaser = releaser;
    this.maxCopyBytes = maxCopyBytes;
    this.listener = listener;
    usage = new LogUsage(releaser.getUnreferencedPosition(), lowestNeededPosition);
  }

  void start() {
    scanPartition(0);
  }

  private void scanPartition(int partitionId) {
    if (partitionId == context.cluster().getPartitionCount()) {
      chooseRelease();
      return;
    }
    IndexWalk walk =
        new IndexWalk(
            context.store(),
            partitionId,
            (name, chunk, live) -> scanChunk(partitionId, name, chunk, live));
    // Payloads come first: one that is published meanwhile then shows up in the walk.
    runJob(() -> pinPayloads(partitionId), _ -> scanPages(partitionId, walk));
  }

  private boolean pinPayloads(int partitionId) {
    for (PayloadLocation payload : PayloadLocation.load(context.store(), partitionId)) {
      if (payload.length() > 0) {
        usage.pin(payload.position());
      }
    }
    return true;
  }

  private void scanPages(int partitionId, IndexWalk walk) {
    runJob(
        () -> {
          boolean hasMore = walk.visitPage();
          if (!trimmedChunkKeys.isEmpty()) {
            context.store().write(batch -> trimmedChunkKeys.forEach(batch::delete));
            trimmedChunkKeys.clear();
          }
          return hasMore;
        },
        hasMore -> {
          if (hasMore) {
            scanPages(partitionId, walk);
          } else {
            scanPartition(partitionId + 1);
          }
        });
  }

  private boolean scanChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset) {
    chunkCount++;
    if (liveOffset == chunk.getEndOffset()) {
      trimmedChunkKeys.add(PartitionKeys.getChunkKey(partitionId, name, chunk.getEndOffset()));
    }
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      usage.addRecord(chunk.getPosition(offset), chunk.getLength(offset));
      // Otherwise every run would move the later records again, and free nothing.
      if (chunk.getPosition(offset) == previousDamagePosition
          && !readRecord(chunk.getLocation(offset))) {
        usage.pin(previousDamagePosition);
      }
    }
    return true;
  }

  /** Reads into {@link #record}, or notes the damage and returns false. */
  private boolean readRecord(RecordLocation location) {
    // The log's cache may hold the result of a faulty read.
    if (location.readRecord(context.log(), record.clear())
        || location.readRecordUncached(context.log(), record.clear())) {
      return true;
    }
    damagePosition = Math.min(damagePosition, location.position());
    damageEndPosition = Math.max(damageEndPosition, location.position() + location.length());
    return false;
  }

  private void chooseRelease() {
    long bestEnd =
        usage.findBestEnd(context.log().isNearlyFull() ? COPY_COST_WHEN_FULL : COPY_COST);
    releasePosition =
        usage.limitEnd(
            bestEnd,
            Math.min(maxCopyBytes, context.log().getFreeBytes() / FREE_BYTES_PER_COPIED_BYTE));
    hasMoreToFree = releasePosition < bestEnd;
    if (usage.hasLiveBytesBefore(releasePosition)) {
      context.counters().increment("cleaner.moved_records");
      movePartition(0);
    } else {
      release();
    }
  }

  private void movePartition(int partitionId) {
    if (partitionId == context.cluster().getPartitionCount()) {
      release();
      return;
    }
    RecordMover mover = new RecordMover(context, partitionId);
    PartitionMove move = new PartitionMove(mover);
    movePages(partitionId, new IndexWalk(context.store(), partitionId, move::moveChunk), mover);
  }

  private void movePages(int partitionId, IndexWalk walk, RecordMover mover) {
    pageCopyBytes = 0;
    runJob(
        walk::visitPage,
        hasMore ->
            mover.commit(
                hasMore
                    ? () -> movePages(partitionId, walk, mover)
                    : () -> movePartition(partitionId + 1)));
  }

  private final class PartitionMove {
    private final RecordMover mover;

    PartitionMove(RecordMover mover) {
      this.mover = mover;
    }

    boolean moveChunk(StreamName name, IndexChunk chunk, long liveOffset) {
      for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
        long position = chunk.getPosition(offset);
        if (position >= releasePosition || position < context.log().getStartPosition()) {
          continue;
        }
        RecordLocation location = chunk.getLocation(offset);
        if (pageCopyBytes >= MAX_PAGE_COPY_BYTES
            || (readRecord(location) && !mover.appendCopy(name, location, record))) {
          return false;
        }
        pageCopyBytes += chunk.getLength(offset);
      }
      return true;
    }
  }

  private void release() {
    if (damagePosition != NO_DAMAGE) {
      context.counters().increment("cleaner.stopped_at_damage");
      Scrubber.reportDamage(context, damagePosition, damageEndPosition);
      releasePosition = Math.min(releasePosition, damagePosition);
    }
    Runnable finish = () -> listener.onFinished(chunkCount, hasMoreToFree, damagePosition);
    if (releasePosition <= releaser.getUnreferencedPosition()) {
      finish.run();
      return;
    }
    runJob(
        () -> {
          context.store().flush();
          return true;
        },
        _ -> releaser.releaseBefore(releasePosition, finish));
  }

  private void runJob(Supplier<Boolean> work, Consumer<Boolean> completion) {
    context.loop().runInStoreOrder(work, completion);
  }
}
