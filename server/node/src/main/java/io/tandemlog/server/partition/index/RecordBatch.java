package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Reads many records in log order, with one read for each run of neighbors, and verifies each. One
 * thread adds the records, and any workers run the jobs.
 */
public final class RecordBatch {
  public static final int MAX_SPAN_BYTES = 256 << 10;

  /** Reading this many unneeded bytes costs less than another read. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  /** A job takes a few milliseconds, so a pacer can change the rate that quickly. */
  private static final int SPANS_PER_JOB = 32;

  private final SharedLog log;
  private final List<Entry> entries = new ArrayList<>();

  /** Receives one record on a worker, in no particular order with the others. */
  public interface RecordHandler {
    /** {@code record} is valid during the call. It is null if it is damaged or released. */
    void handleRecord(@Nullable ByteBuf record);
  }

  private record Entry(RecordLocation location, RecordHandler handler) {
    long getStart() {
      return location.position();
    }

    long getEnd() {
      return location.position() + location.length();
    }
  }

  public RecordBatch(SharedLog log) {
    this.log = log;
  }

  public void addRecord(RecordLocation location, RecordHandler handler) {
    entries.add(new Entry(location, handler));
  }

  /** Empties the batch into blocking jobs, which may run in parallel. */
  public List<Runnable> takeJobs() {
    List<List<Entry>> spans = listSpans();
    entries.clear();
    return spans.stream()
        .gather(Gatherers.windowFixed(SPANS_PER_JOB))
        .<Runnable>map(jobSpans -> () -> readSpans(jobSpans))
        .toList();
  }

  private List<List<Entry>> listSpans() {
    entries.sort(Comparator.comparingLong(Entry::getStart));
    long syncedPosition = log.getSyncedPosition();
    List<List<Entry>> spans = new ArrayList<>();
    for (Entry entry : entries) {
      // A read that starts on disk cannot end in bytes that are only in memory.
      if (spans.isEmpty()
          || entry.getEnd() > syncedPosition
          || !canExtend(spans.getLast(), entry)) {
        spans.add(new ArrayList<>(1));
      }
      spans.getLast().add(entry);
    }
    return spans;
  }

  /** A record without a checksum in the index is verified by a read of its own frame. */
  private static boolean canExtend(List<Entry> span, Entry next) {
    long gapBytes = next.getStart() - span.getLast().getEnd();
    return next.location.hasChecksum()
        && span.getLast().location.hasChecksum()
        && gapBytes >= 0
        && gapBytes <= MAX_GAP_BYTES
        && next.getEnd() - span.getFirst().getStart() <= MAX_SPAN_BYTES;
  }

  private void readSpans(List<List<Entry>> spans) {
    ByteBuf spanBytes = Unpooled.buffer(0);
    ByteBuf recordBytes = Unpooled.buffer(0);
    for (List<Entry> span : spans) {
      long start = span.getFirst().getStart();
      int length = (int) (span.getLast().getEnd() - start);
      boolean isRead = span.size() > 1 && log.read(start, length, spanBytes.clear());
      for (Entry entry : span) {
        RecordLocation location = entry.location;
        ByteBuf record =
            isRead ? spanBytes.slice((int) (entry.getStart() - start), location.length()) : null;
        if (record == null || !location.matchesRecord(record)) {
          // The span may have a released range between two intact records.
          Wire.reserveBytes(recordBytes.clear(), location.length());
          record = location.readRecord(log, recordBytes) ? recordBytes : null;
        }
        entry.handler.handleRecord(record);
      }
    }
  }
}
