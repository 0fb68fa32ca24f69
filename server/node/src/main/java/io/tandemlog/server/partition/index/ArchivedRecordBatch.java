package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads archived records, with one request for each run of neighbors in an object, and verifies
 * each against its index entry.
 */
public final class ArchivedRecordBatch {
  public static final String MISSING_SETTING_MESSAGE = "this node lacks the setting archive-url";

  /** Reading this many unneeded bytes costs less than another request. */
  public static final int MAX_GAP_BYTES = 64 << 10;

  private final ClusterIdentity cluster;
  private final Map<ArchivedObject, List<Entry>> entriesByObject = new LinkedHashMap<>();

  private record Entry(int start, RecordLocation location, RecordBatch.RecordHandler handler) {
    int getEnd() {
      return start + location.length();
    }

    /** The result is empty if {@code bytes}, which are from {@code bytesStart}, end too early. */
    ByteBuf sliceRecord(ByteBuf bytes, int bytesStart) {
      return getEnd() - bytesStart > bytes.readableBytes()
          ? Unpooled.EMPTY_BUFFER
          : bytes.slice(start - bytesStart, location.length());
    }
  }

  /**
   * One request for {@code byteCount} bytes of {@code object}, which calls the handlers in the
   * order of their records. Several can run at once, on different workers.
   */
  public record Read(ArchivedObject object, int byteCount, Consumer<ObjectStore> task) {
    /**
     * Returns the exception of the store or of a handler, after which no handler is called. Blocks.
     */
    public Optional<RuntimeException> runWith(@Nullable ObjectStore archive) {
      try {
        task.accept(requireStore(archive));
        return Optional.empty();
      } catch (RuntimeException e) {
        return Optional.of(e);
      }
    }
  }

  public ArchivedRecordBatch(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  /** {@code handler} gets null if the record is damaged. */
  public void addRecord(IndexChunk chunk, long offset, RecordBatch.RecordHandler handler) {
    entriesByObject
        .computeIfAbsent(chunk.getObject(), _ -> new ArrayList<>())
        .add(new Entry(chunk.getObjectPosition(offset), chunk.getLocation(offset), handler));
  }

  /** {@code archive} is null on a node without the setting {@code archive-url}. */
  public static ObjectStore requireStore(@Nullable ObjectStore archive) {
    if (archive == null) {
      throw new ObjectStoreException(MISSING_SETTING_MESSAGE);
    }
    return archive;
  }

  /** Reads one span after the other. Blocks. */
  public void readRecords(@Nullable ObjectStore archive) {
    listReads().forEach(read -> read.task.accept(requireStore(archive)));
  }

  /** Returns the requests, with the objects in the order of their first records. */
  public List<Read> listReads() {
    List<Read> reads = new ArrayList<>();
    entriesByObject.forEach(
        (object, entries) -> {
          entries.sort(Comparator.comparingInt(Entry::start));
          int startIndex = 0;
          for (int index = 1; index <= entries.size(); index++) {
            if (index == entries.size()
                || entries.get(index).start - entries.get(index - 1).getEnd() > MAX_GAP_BYTES) {
              List<Entry> span = entries.subList(startIndex, index);
              int byteCount = span.getLast().getEnd() - span.getFirst().start;
              reads.add(new Read(object, byteCount, archive -> readSpan(archive, object, span)));
              startIndex = index;
            }
          }
        });
    return reads;
  }

  /** One response can be wrong, so a record is damaged only if two responses agree on its bytes. */
  private void readSpan(ObjectStore archive, ArchivedObject object, List<Entry> span) {
    String name = ArchiveNames.getName(cluster, object);
    int start = span.getFirst().start;
    int length = span.getLast().getEnd() - start;
    ByteBuf bytes = readAvailableBytes(archive, name, start, length);
    ByteBuf repeatedBytes = null;
    for (Entry entry : span) {
      ByteBuf record = entry.sliceRecord(bytes, start);
      if (!entry.location.matchesRecord(record)) {
        if (repeatedBytes == null) {
          repeatedBytes = readAvailableBytes(archive, name, start, length);
        }
        ByteBuf repeated = entry.sliceRecord(repeatedBytes, start);
        if (!entry.location.matchesRecord(repeated) && !repeated.equals(record)) {
          throw new ObjectStoreException(
              "two responses for " + name + " differ, and both are wrong");
        }
        record = entry.location.matchesRecord(repeated) ? repeated : null;
      }
      entry.handler.handleRecord(record);
    }
  }

  private static ByteBuf readAvailableBytes(
      ObjectStore archive, String name, int start, int length) {
    try {
      return length == 0
          ? Unpooled.EMPTY_BUFFER
          : Unpooled.wrappedBuffer(archive.readRange(name, start, length));
    } catch (TruncatedObjectException e) {
      return readAvailableBytes(archive, name, start, e.getAvailableBytes());
    }
  }
}
