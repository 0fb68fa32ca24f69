package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.retention.IdleIndex;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Timelines;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One page of a partition's streams that have had a record since any expiry, and are not deleted,
 * as of a timestamp. It collects current states, from memory and then from the store, and undoes
 * their later changes.
 */
final class StreamListing implements Listing {
  /** The deleted or empty streams that a page may hold, if that is more than its limit. */
  private static final int MIN_CANDIDATE_LIMIT = 256;

  private final PartitionState state;
  private final StreamHistory history;
  private final ListRange range;
  private final boolean listsStarts;
  private final long timestamp;
  private final NavigableMap<byte[], Candidate> candidates = new TreeMap<>(Arrays::compareUnsigned);

  /** Exclusive. It is lowered once the changed or the stored streams alone fill the page. */
  private byte[] endName;

  private byte[] nextChangedName;

  // These count the candidates of the current source.
  private int candidateCount;
  private int activeCount;

  private record Candidate(
      StreamName name,
      long startOffset,
      long firstOffset,
      boolean isDeleted,
      EndOffsetSearch search) {}

  /** With {@code listsStarts}, the entries have start offsets in place of first offsets. */
  StreamListing(PartitionState state, StreamHistory history, ListRange range, boolean listsStarts) {
    this.listsStarts = listsStarts;
    this.state = state;
    this.history = history;
    this.range = range;
    timestamp = range.timestamp();
    endName = range.endName();
    nextChangedName = range.startName();
  }

  @Override
  public long estimateHeapBytes() {
    return (long) getCandidateLimit() * ENTRY_HEAP_BYTES;
  }

  @Override
  public boolean addChanged(ChangedStreamView changed, int maxCount) {
    for (int i = 0; i < maxCount; i++) {
      Stream stream = changed.findCeiling(nextChangedName);
      if (stream == null || Arrays.compareUnsigned(stream.getBytes(), endName) >= 0) {
        return true;
      }
      var search = EndOffsetSearch.searchMemory(state, stream, timestamp, 0);
      if (!addCandidate(
          new Candidate(
              stream,
              stream.getStartOffset(),
              stream.getFirstOffset(),
              stream.isDeleted(),
              search))) {
        return true;
      }
      nextChangedName = StoreKeys.getSuccessor(stream.getBytes());
    }
    return false;
  }

  @Override
  public void addStored(
      KeyValueReader snapshot, boolean mayHaveLaterChanges, List<StreamName> laterRemovals) {
    int partitionId = state.getPartitionId();
    candidateCount = 0;
    activeCount = 0;
    new IdleIndex(snapshot, partitionId)
        .scanStreams(
            range.startName(),
            endName,
            (name, stored) ->
                stored.getIsDeleted()
                    || stored.getNextOffset() == stored.getStartOffset()
                    || candidates.containsKey(name.getBytes())
                    || addCandidate(createCandidate(name, stored, mayHaveLaterChanges)));
    for (StreamName name : laterRemovals) {
      byte[] bytes = name.getBytes();
      boolean isMissing =
          Arrays.compareUnsigned(bytes, range.startName()) >= 0
              && Arrays.compareUnsigned(bytes, endName) < 0
              && !candidates.containsKey(bytes);
      byte[] value = isMissing ? snapshot.get(PartitionKeys.getStreamKey(partitionId, name)) : null;
      if (value != null) {
        candidates.put(
            bytes, createCandidate(name, StreamValueCodec.decode(value), mayHaveLaterChanges));
      }
    }
    candidates.tailMap(endName).clear();
  }

  private Candidate createCandidate(
      StreamName name, StreamValue stored, boolean mayHaveLaterChanges) {
    long nextOffset = stored.getNextOffset();
    return new Candidate(
        name,
        stored.getStartOffset(),
        stored.getFirstOffset(),
        stored.getIsDeleted(),
        new EndOffsetSearch(name, timestamp, mayHaveLaterChanges ? 0 : nextOffset, nextOffset));
  }

  @Override
  public int searchStore(KeyValueReader store) {
    int searchCount = 0;
    for (Candidate candidate : candidates.values()) {
      if (!candidate.search.isComplete()) {
        candidate.search.searchStore(store, state.getPartitionId());
        searchCount++;
      }
    }
    return searchCount;
  }

  @Override
  public ListResult createResult(long unconfirmedTerm) {
    List<ListEntry> entries = new ArrayList<>();
    boolean isExact = history.hasAllRemovalsAfter(range.startName(), endName, timestamp);
    for (Candidate candidate : candidates.values()) {
      if (entries.size() == range.limit()) {
        endName = candidate.name.getBytes();
        break;
      } else if (candidate.isDeleted && !history.isDeletedAfter(candidate.name, timestamp)) {
        continue;
      }
      long firstOffset = history.undoTrimsAfter(candidate.name, candidate.firstOffset, timestamp);
      long nextOffset = candidate.search.getEndOffset();
      long startOffset =
          history.undoExpiriesAfter(candidate.name, candidate.startOffset, timestamp);
      boolean isListed = nextOffset > startOffset;
      if (!candidate.search.isExact(firstOffset) || candidate.search.hasSkippedLaterRecord()) {
        // Without the index entries that it removed, the later trim or delete cannot be undone.
        isExact = false;
        nextOffset = candidate.search.getTrimmedEndOffset();
        firstOffset = nextOffset;
        isListed = !candidate.isDeleted && nextOffset > candidate.startOffset;
      }
      if (isListed) {
        long lowOffset = listsStarts ? startOffset : Math.min(firstOffset, nextOffset);
        entries.add(new ListEntry(candidate.name.getBytes(), lowOffset, nextOffset));
      }
    }
    byte[] resumeName = Arrays.equals(endName, range.endName()) ? new byte[0] : endName;
    Timelines timelines = state.getTimelines();
    return new ListResult(
        entries,
        resumeName,
        isExact,
        unconfirmedTerm,
        new HistoryBranch(timelines.epoch(), 0, timelines.id()));
  }

  /** Returns whether the current source may add another. */
  private boolean addCandidate(Candidate candidate) {
    candidates.put(candidate.name.getBytes(), candidate);
    activeCount +=
        !candidate.isDeleted && candidate.search.getEndOffset() > candidate.startOffset ? 1 : 0;
    if (++candidateCount < getCandidateLimit() && activeCount < range.limit()) {
      return true;
    }
    endName = StoreKeys.getSuccessor(candidate.name.getBytes());
    return false;
  }

  private int getCandidateLimit() {
    return Math.max(range.limit(), MIN_CANDIDATE_LIMIT);
  }
}
