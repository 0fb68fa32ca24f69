package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PayloadLocation;
import java.util.ArrayList;
import java.util.List;

/** Finds one partition's stored records that lie in damaged ranges and fail their checksums. */
final class DamageSearch {
  private static final int TARGET_PAGE_RECORDS = 1024;

  private final LoopContext context;
  private final int partitionId;
  private final DamagedRanges ranges;
  private final IndexWalk walk;
  private final ByteBuf buffer = Unpooled.buffer();
  private List<RecordLocation> records = new ArrayList<>();

  private boolean isFirstPage = true;

  record RecordLocation(StreamName name, long offset, long position, int length) {}

  /**
   * The result of one job.
   *
   * @param records those in damaged ranges, for {@link #selectDamagedRecords}
   * @param damagedPayloadCount unpublished transactions, whose records have no offset to fetch yet
   */
  record Page(List<RecordLocation> records, long damagedPayloadCount, boolean hasMore) {}

  DamageSearch(LoopContext context, int partitionId, DamagedRanges ranges) {
    this.context = context;
    this.partitionId = partitionId;
    this.ranges = ranges;
    walk = new IndexWalk(context.store(), partitionId, this::searchChunk);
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

  /** Returns the {@code candidates} that fail their checksums. Blocks, and is thread-safe. */
  List<RecordLocation> selectDamagedRecords(List<RecordLocation> candidates) {
    ByteBuf bytes = Unpooled.buffer();
    return candidates.stream()
        .filter(
            record ->
                !context.log().readUncached(record.position, record.length, bytes.clear())
                    || !StoredRecord.isIntact(bytes, 0, record.length))
        .toList();
  }

  private boolean isDamagedPayload(PayloadLocation payload) {
    return payload.length() > 0
        && ranges.overlaps(payload.position(), payload.length())
        && !(context.log().readUncached(payload.position(), payload.length(), buffer.clear())
            && StoredRecord.areIntact(buffer));
  }

  private boolean searchChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    if (records.size() >= TARGET_PAGE_RECORDS) {
      return false;
    }
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      int length = chunk.getLength(offset);
      if (ranges.overlaps(position, length)) {
        records.add(new RecordLocation(name, offset, position, length));
      }
    }
    return true;
  }
}
