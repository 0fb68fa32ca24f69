package io.tandemlog.server.partition.archive;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedExtent;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Collects extents of later uploads that have the untrimmed records of an upload whose own object
 * is unreadable, as it is after a sweep. One thread at a time uses it.
 */
final class UploadCoverage {
  private final UploadTable table;

  /** By stream, the offsets that no collected extent has. It has no empty list. */
  private final Map<ByteString, List<OffsetRange>> uncoveredRanges = new HashMap<>();

  private final List<ExtentWriter.ObjectExtent> extents = new ArrayList<>();
  private long nextNumber;

  private record OffsetRange(long start, long end) {
    boolean overlapsExtent(ArchivedExtent extent) {
      return start < extent.getEndOffset() && extent.getFirstOffset() < end;
    }
  }

  /** Blocks. */
  UploadCoverage(KeyValueReader store, int partitionId, UploadTable.Entry entry) {
    table = new UploadTable(store, partitionId);
    nextNumber = entry.number() + 1;
    for (ArchivedExtent extent : entry.upload().getExtentsList()) {
      StreamName name = new StreamName(extent.getStream().toByteArray());
      byte[] value = store.get(PartitionKeys.getStreamKey(partitionId, name));
      // The children of a split both have their parent's uploads, but only their own streams.
      if (value != null) {
        long firstOffset = StreamValueCodec.decode(value).getFirstOffset();
        addRange(extent, Math.max(firstOffset, extent.getFirstOffset()), extent.getEndOffset());
      }
    }
  }

  boolean isComplete() {
    return uncoveredRanges.isEmpty();
  }

  /** Returns the next of the later uploads that has an uncovered record. Blocks. */
  Optional<ArchiveUpload> findNextUpload() {
    List<ArchiveUpload> found = new ArrayList<>(1);
    table.scanEntries(
        nextNumber,
        later -> {
          nextNumber = later.number() + 1;
          return later.upload().getExtentsList().stream().noneMatch(this::isNeeded)
              || !found.add(later.upload());
        });
    return found.stream().findFirst();
  }

  /** The caller must have verified the object of {@code upload}. */
  void addUpload(ArchiveUpload upload) {
    for (ArchivedExtent extent : upload.getExtentsList()) {
      if (isNeeded(extent)) {
        extents.add(new ExtentWriter.ObjectExtent(upload.getObject(), extent));
        for (OffsetRange range : requireNonNull(uncoveredRanges.remove(extent.getStream()))) {
          addRange(extent, range.start, Math.min(range.end, extent.getFirstOffset()));
          addRange(extent, Math.max(range.start, extent.getEndOffset()), range.end);
        }
      }
    }
  }

  /** Returns the collected extents in an order that leaves no gap in a stream. */
  List<ExtentWriter.ObjectExtent> listExtents() {
    return extents.stream()
        .sorted(Comparator.comparingLong(each -> each.extent().getFirstOffset()))
        .toList();
  }

  private boolean isNeeded(ArchivedExtent extent) {
    return uncoveredRanges.getOrDefault(extent.getStream(), List.of()).stream()
        .anyMatch(range -> range.overlapsExtent(extent));
  }

  private void addRange(ArchivedExtent extent, long startOffset, long endOffset) {
    if (startOffset < endOffset) {
      uncoveredRanges
          .computeIfAbsent(extent.getStream(), _ -> new ArrayList<>())
          .add(new OffsetRange(startOffset, endOffset));
    }
  }
}
