package io.tandemlog.server.replication.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The log positions and lengths of consecutive entries. Positions ascend, except after a repair.
 */
public final class EntryLocations {
  private final LongArrayList positions = new LongArrayList();

  /** Element {@code i} is the sum of the lengths before entry {@code i}, plus a constant. */
  private final LongArrayList byteOffsets = LongArrayList.of(0);

  private long firstIndex;

  public EntryLocations(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the index after the last entry. */
  public long getEndIndex() {
    return firstIndex + positions.size();
  }

  public long getPosition(long index) {
    return positions.getLong(toOffset(index));
  }

  /** Returns the lowest position, or {@link Long#MAX_VALUE} if there is no entry. */
  public long getLowestPosition() {
    return positions.longStream().min().orElse(Long.MAX_VALUE);
  }

  /** Returns the highest position, or 0 if there is no entry. */
  public long getHighestPosition() {
    return positions.longStream().max().orElse(0);
  }

  public int getLength(long index) {
    return (int) sumLengths(index, index + 1);
  }

  public long sumLengths() {
    return sumLengths(firstIndex, getEndIndex());
  }

  public long sumLengths(long startIndex, long endIndex) {
    return byteOffsets.getLong(toOffset(endIndex)) - byteOffsets.getLong(toOffset(startIndex));
  }

  public void add(long position, int length) {
    byteOffsets.add(byteOffsets.getLong(positions.size()) + length);
    positions.add(position);
  }

  public void removeFrom(long index) {
    positions.size(toOffset(index));
    byteOffsets.size(positions.size() + 1);
  }

  public void removeBefore(long index) {
    int count = toOffset(index);
    positions.removeElements(0, count);
    byteOffsets.removeElements(0, count);
    positions.trim(2 * positions.size());
    byteOffsets.trim(2 * byteOffsets.size());
    firstIndex = index;
  }

  public EntryLocations copyRange(long startIndex, long endIndex) {
    EntryLocations copy = new EntryLocations(startIndex);
    copy.positions.addAll(positions.subList(toOffset(startIndex), toOffset(endIndex)));
    copy.byteOffsets.clear();
    copy.byteOffsets.addAll(byteOffsets.subList(toOffset(startIndex), toOffset(endIndex) + 1));
    return copy;
  }

  /** Returns the end of the longest range from {@code startIndex} that is one entry or fits. */
  public long findBatchEnd(long startIndex, long maxBytes) {
    long endIndex = startIndex + 1;
    while (endIndex < getEndIndex() && sumLengths(startIndex, endIndex + 1) <= maxBytes) {
      endIndex++;
    }
    return endIndex;
  }

  /** Writes the locations as differences, which take about five bytes per entry. */
  public void write(ByteBuf output) {
    Wire.writeVarint(output, firstIndex);
    Wire.writeVarint(output, positions.size());
    long previousPosition = 0;
    for (long index = firstIndex; index < getEndIndex(); index++) {
      Wire.writeVarint(output, getPosition(index) - previousPosition);
      Wire.writeVarint(output, getLength(index));
      previousPosition = getPosition(index);
    }
  }

  public static EntryLocations read(ByteBuf input) {
    EntryLocations locations = new EntryLocations(Wire.readVarint(input));
    long position = 0;
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      position += Wire.readVarint(input);
      locations.add(position, Wire.readVarintAsInt(input));
    }
    return locations;
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - firstIndex);
  }
}
