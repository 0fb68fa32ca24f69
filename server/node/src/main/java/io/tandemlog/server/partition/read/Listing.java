package io.tandemlog.server.partition.read;

import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.storage.KeyValueReader;
import java.util.List;

/** One page of a partition's streams. {@link ListingQueue} calls the methods in their order. */
interface Listing {
  /** A name of the greatest length, with its candidate, its tree entry and its result. */
  int ENTRY_HEAP_BYTES = 480;

  long estimateHeapBytes();

  /** Adds up to {@code maxCount} changed streams, and returns whether the page needs no more. */
  boolean addChanged(ChangedStreamView changed, int maxCount);

  /**
   * Adds the other streams of {@code snapshot}, which is as old as the view of the changed ones.
   * Blocks.
   *
   * @param mayHaveLaterChanges whether {@code snapshot} may have a change above the timestamp
   * @param laterRemovals the streams for which such a change may be a delete or an expiry
   */
  void addStored(
      KeyValueReader snapshot, boolean mayHaveLaterChanges, List<StreamName> laterRemovals);

  /** Completes the searches for end offsets, and returns how many needed {@code store}. Blocks. */
  int searchStore(KeyValueReader store);

  ListResult createResult(long unconfirmedTerm);
}
