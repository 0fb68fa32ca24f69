package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.ListMessages.ListExpired;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.LastExpiry;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Timelines;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One page of a {@link ListExpired}. It has every matching expiry up to the range's timestamp, and
 * may have later ones. No index has the expired names, so it scans all streams of the range.
 */
final class ExpiryListing implements Listing {
  /** Bounds the time for which a page holds a worker. */
  private static final int MAX_SCANNED_BYTES = 1 << 20;

  private final PartitionState state;
  private final ListExpired request;
  private final long cursorHash;

  /** False if the partition has removed nothing after the requested time. */
  private final boolean mayHaveMatches;

  /** By name, the next offset at the expiry. */
  private final NavigableMap<byte[], Long> endOffsets = new TreeMap<>(Arrays::compareUnsigned);

  /** Exclusive. It is lowered once the page is full, or has scanned its bytes. */
  private byte[] endName;

  private byte[] nextChangedName;

  private int scannedBytes;

  ExpiryListing(PartitionState state, ListExpired request) {
    this.state = state;
    this.request = request;
    cursorHash = LastExpiry.hashCursorName(request.cursorName());
    endName = request.range().endName();
    nextChangedName = request.range().startName();
    mayHaveMatches = state.getRemovalTimestamp() > request.afterTimestamp();
  }

  @Override
  public long estimateHeapBytes() {
    return (long) request.range().limit() * ENTRY_HEAP_BYTES;
  }

  @Override
  public boolean addChanged(ChangedStreamView changed, int maxCount) {
    for (int i = 0; i < maxCount; i++) {
      Stream stream = mayHaveMatches ? changed.findCeiling(nextChangedName) : null;
      if (stream == null
          || !addStream(stream.getBytes(), stream.getLastExpiry(), stream.getStartOffset(), 0)) {
        scannedBytes = 0;
        return true;
      }
      nextChangedName = StoreKeys.getSuccessor(stream.getBytes());
    }
    return false;
  }

  @Override
  public void addStored(
      KeyValueReader snapshot, boolean mayHaveLaterChanges, List<StreamName> laterRemovals) {
    byte[] startName = request.range().startName();
    if (!mayHaveMatches || Arrays.compareUnsigned(startName, endName) >= 0) {
      return;
    }
    snapshot.scan(
        PartitionKeys.getKey(state.getPartitionId(), PartitionKeys.STREAM_TABLE, startName),
        PartitionKeys.getKey(state.getPartitionId(), PartitionKeys.STREAM_TABLE, endName),
        (key, encoded) -> {
          StreamValue value = StreamValueCodec.decode(encoded);
          return addStream(
              PartitionKeys.getSuffix(key),
              LastExpiry.readFields(value),
              value.getStartOffset(),
              encoded.length);
        });
  }

  @Override
  public int searchStore(KeyValueReader store) {
    return 0;
  }

  @Override
  public ListResult createResult(long unconfirmedTerm) {
    Timelines timelines = state.getTimelines();
    return new ListResult(
        endOffsets.headMap(endName).entrySet().stream()
            .map(entry -> new ListEntry(entry.getKey(), entry.getValue(), entry.getValue()))
            .toList(),
        Arrays.equals(endName, request.range().endName()) ? new byte[0] : endName,
        /* isExact= */ true,
        unconfirmedTerm,
        new HistoryBranch(timelines.epoch(), 0, timelines.id()));
  }

  /** Returns whether the current source may add another stream. */
  private boolean addStream(
      byte[] name, @Nullable LastExpiry expiry, long startOffset, int valueBytes) {
    if (Arrays.compareUnsigned(name, endName) >= 0) {
      return false;
    } else if (scannedBytes >= MAX_SCANNED_BYTES) {
      endName = name;
      return false;
    }
    scannedBytes += name.length + valueBytes;
    if (expiry != null
        && expiry.timestamp() > request.afterTimestamp()
        && !expiry.hasEndCursor(cursorHash)) {
      endOffsets.putIfAbsent(name, startOffset);
      if (endOffsets.size() > request.range().limit()) {
        byte[] excessName = endOffsets.pollLastEntry().getKey();
        endName = Arrays.compareUnsigned(excessName, endName) < 0 ? excessName : endName;
      }
    }
    return true;
  }
}
