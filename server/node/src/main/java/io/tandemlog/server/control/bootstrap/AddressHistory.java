package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest address changes of one disk. Two copies of a disk that run at different addresses have
 * histories that differ from their first separate start on.
 *
 * @param changeIds a random id for each change, by the number of the first start at that address
 */
record AddressHistory(NavigableMap<Long, Long> changeIds) {
  static final AddressHistory UNCHANGED = new AddressHistory(new TreeMap<>(Map.of(0L, 0L)));

  private static final int MAX_CHANGE_COUNT = 8;

  AddressHistory withChange(long startNumber, long changeId) {
    NavigableMap<Long, Long> changed = new TreeMap<>(changeIds.headMap(startNumber));
    changed.put(startNumber, changeId);
    if (changed.size() > MAX_CHANGE_COUNT) {
      changed.pollFirstEntry();
    }
    return new AddressHistory(changed);
  }

  /** Returns whether both histories cover the start {@code startNumber}, and differ in it. */
  boolean differsAt(long startNumber, AddressHistory other) {
    Map.Entry<Long, Long> change = changeIds.floorEntry(startNumber);
    Map.Entry<Long, Long> otherChange = other.changeIds.floorEntry(startNumber);
    return change != null && otherChange != null && !change.equals(otherChange);
  }

  static AddressHistory read(ByteBuf input) {
    NavigableMap<Long, Long> changeIds = new TreeMap<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      changeIds.put(Wire.readVarint(input), input.readLong());
    }
    return new AddressHistory(changeIds);
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, changeIds.size());
    changeIds.forEach(
        (startNumber, changeId) -> {
          Wire.writeVarint(output, startNumber);
          output.writeLong(changeId);
        });
  }
}
