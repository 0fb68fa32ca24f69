package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads archived records, with one request for each run of neighbors in an object, and verifies
 * each against its index entry.
 */
public final class ArchivedRecordBatch {
  /** Reading this many unneeded bytes costs less than another request. */
  public static final int MAX_GAP_BYTES = 64 << 10;

  private final ClusterIdentity cluster;
  private final Map<ArchivedObject, List<Entry>> entriesByObject = new LinkedHashMap<>();

  private record Entry(int start, RecordLocation location, RecordBatch.RecordHandler handler) {
    int getEnd() {
      return start + location.length();
    }
  }

  /** One request for {@code byteCount} bytes. Several can run at once, on different workers. */
  public record Read(int byteCount, Runnable task) {}

  public ArchivedRecordBatch(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  /** {@code handler} gets null if the record is damaged. */
  public void addRecord(IndexChunk chunk, long offset, RecordBatch.RecordHandler handler) {
    entriesByObject
        .computeIfAbsent(chunk.getObject(), _ -> new ArrayList<>())
        .add(new Entry(chunk.getObjectPosition(offset), chunk.getLocation(offset), handler));
  }

  /**
   * Calls the handlers, for each object in the order of its records. Blocks.
   *
   * @param archive null on a node without the setting {@code archive-url}
   * @throws ObjectStoreException after which the remaining handlers are not called
   */
  public void readRecords(@Nullable ObjectStore archive) {
    listReads(archive).forEach(read -> read.task.run());
  }

  /** Returns the requests of {@link #readRecords}, without running them. */
  public List<Read> listReads(@Nullable ObjectStore archive) {
    List<Read> reads = new ArrayList<>();
    entriesByObject.forEach(
        (object, entries) -> {
          if (archive == null) {
            throw new ObjectStoreException(
                "the records are archived, and this node lacks the setting archive-url");
          }
          entries.sort(Comparator.comparingInt(Entry::start));
          int startIndex = 0;
          for (int index = 1; index <= entries.size(); index++) {
            if (index == entries.size()
                || entries.get(index).start - entries.get(index - 1).getEnd() > MAX_GAP_BYTES) {
              List<Entry> span = entries.subList(startIndex, index);
              int byteCount = span.getLast().getEnd() - span.getFirst().start;
              reads.add(new Read(byteCount, () -> readSpan(archive, object, span)));
              startIndex = index;
            }
          }
        });
    return reads;
  }

  private void readSpan(ObjectStore archive, ArchivedObject object, List<Entry> span) {
    int start = span.getFirst().start;
    ByteBuf bytes =
        Unpooled.wrappedBuffer(
            archive.readRange(
                ArchiveNames.getName(cluster, object), start, span.getLast().getEnd() - start));
    for (Entry entry : span) {
      ByteBuf record = bytes.slice(entry.start - start, entry.location.length());
      entry.handler.handleRecord(entry.location.matchesRecord(record) ? record : null);
    }
  }
}
