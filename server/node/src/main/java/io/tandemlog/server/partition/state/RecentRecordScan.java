package io.tandemlog.server.partition.state;

import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.retention.RetainedPartition;
import java.util.function.ToIntFunction;

/**
 * Sums the lengths in the {@link RecentIndex} by class of stream. Totals that every append kept up
 * to date would slow down the clusters that have no quota.
 */
final class RecentRecordScan implements RetainedPartition.RecentRecords {
  private static final int STREAMS_PER_STEP = 256;
  private static final int ENTRIES_PER_STEP = 8192;

  private final StreamCache streams;
  private final ChangedStreams changes;
  private final RecentIndex index;
  private final long endEntry;

  // By the stream's slot.
  private final int[] classes;
  private final int[] trimmedCounts;

  private int classifiedCount;
  private long nextEntry;

  RecentRecordScan(StreamCache streams, RecentIndex index) {
    this.streams = streams;
    this.index = index;
    changes = streams.getOldestChanges();
    nextEntry = index.getFirstEntry();
    endEntry = nextEntry + index.getEntryCount();
    classes = new int[changes.getStreams().size()];
    trimmedCounts = new int[classes.length];
  }

  @Override
  public boolean addNextBytes(ToIntFunction<byte[]> classifier, long[] byteCounts) {
    if (!isValid()) {
      return false;
    } else if (classifiedCount < classes.length) {
      classifyStreams(classifier);
      return true;
    }
    long stepEnd = Math.min(endEntry, nextEntry + ENTRIES_PER_STEP);
    for (; nextEntry < stepEnd; nextEntry++) {
      int slot = index.getSlot(nextEntry);
      if (trimmedCounts[slot]-- <= 0 && classes[slot] >= 0) {
        byteCounts[classes[slot]] += index.getLength(nextEntry);
      }
    }
    return nextEntry < endEntry;
  }

  @Override
  public boolean isValid() {
    return streams.isCurrentChangeList(changes);
  }

  private void classifyStreams(ToIntFunction<byte[]> classifier) {
    int endSlot = Math.min(classes.length, classifiedCount + STREAMS_PER_STEP);
    for (int slot = classifiedCount; slot < endSlot; slot++) {
      classes[slot] = classifier.applyAsInt(changes.getStreams().get(slot).getBytes());
      trimmedCounts[slot] =
          Math.clamp(
              changes.getFirstOffset(slot) - changes.getStartOffset(slot), 0, Integer.MAX_VALUE);
    }
    classifiedCount = endSlot;
  }
}
