package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;

/** Finds one partition's stored records that lie in damaged ranges and fail their verification. */
final class DamageSearch {
  private static final int TARGET_PAGE_RECORDS = 1024;

  private final LoopContext context;
  private final int partitionId;
  private final DamagedRanges ranges;
  private final IndexWalk walk;
  private final ByteBuf buffer = Unpooled.buffer();
  private List<Candidate> records = new ArrayList<>();

  private boolean isFirstPage = true;

  record Candidate(StreamName name, RecordLocation location) {}

  /**
   * The result of one job.
   *
   * @param records those in damaged ranges, for {@link #selectDamagedRecords}
   * @param damagedPayloadCount unpublished transactions, whose records have no offset to fetch yet
   */
  record Page(List<Candidate> records, long damagedPayloadCount, boolean hasMore) {}

  DamageSearch(LoopContext context, int partitionId, DamagedRanges ranges) {
    this.context = context;
    this.partitionId = partitionId;
    this.ranges = ranges;
    walk = new IndexWalk(context.store(), partitionId, this::searchChunk).skipArchivedChunks();
  }

  /** Blocks. */
  Page searchPage() {
    // Payloads come first: one that is published meanwhile then shows up in the walk.
    long payloadCount =
        isFirstPage
            ? PayloadLocation.load(context.store(), partitionId).stream()
                .filter(this::isDamagedPayload)
                .count()
            : 0;
    isFirstPage = false;
    records = new ArrayList<>();

    boolean hasMore = walk.visitPage();
    return new Page(records, payloadCount, hasMore);
  }

  /** Returns the {@code candidates} that fail their verification. Blocks, and is thread-safe. */
  static List<Candidate> selectDamagedRecords(SharedLog log, List<Candidate> candidates) {
    ByteBuf bytes = Unpooled.buffer();
    List<Candidate> damaged = new ArrayList<>();
    for (Candidate record : candidates) {
      // Otherwise a damaged frame would be read once for each of its records.
      if ((!damaged.isEmpty() && record.location.isVerifiedWith(damaged.getLast().location))
          || !record.location.readRecordUncached(log, bytes.clear())) {
        damaged.add(record);
      }
    }
    return damaged;
  }

  private boolean isDamagedPayload(PayloadLocation payload) {
    return ranges.overlaps(payload.position(), payload.length())
        && !payload.readPayload(context.log(), buffer.clear(), /* isUncached= */ true);
  }

  private boolean searchChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    if (records.size() >= TARGET_PAGE_RECORDS) {
      return false;
    }
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      int length = chunk.getLength(offset);
      if (ranges.overlaps(position, length)) {
        records.add(new Candidate(name, chunk.getLocation(offset)));
      }
    }
    return true;
  }
}
