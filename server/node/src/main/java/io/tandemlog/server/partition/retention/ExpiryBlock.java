package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.StreamName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The expiry entries of adjacent streams, which a build stores under one key, because the store's
 * cost is per key. The entries are written once, and a removal only changes {@code removedMask}.
 *
 * @param entries in order of name
 * @param removedMask has the bit of each removed entry's index
 */
record ExpiryBlock(List<ExpiryEntry> entries, long removedMask) {
  static final int MAX_ENTRY_COUNT = Long.SIZE;

  static List<ExpiryEntry> decodeEntries(byte[] value) {
    List<ExpiryEntry> entries = new ArrayList<>(MAX_ENTRY_COUNT);
    for (ByteBuf input = Unpooled.wrappedBuffer(value); input.isReadable(); ) {
      entries.add(
          new ExpiryEntry(input.readLong(), StreamName.read(input), Wire.readVarint(input)));
    }
    return entries;
  }

  byte[] encodeEntries() {
    ByteBuf output = Unpooled.buffer();
    for (ExpiryEntry entry : entries) {
      entry.name().writeName(output.writeLong(entry.timestamp()));
      Wire.writeVarint(output, entry.firstOffset());
    }
    return ByteBufUtil.getBytes(output);
  }

  List<ExpiryEntry> listRemainingEntries() {
    List<ExpiryEntry> remaining = new ArrayList<>(entries.size());
    for (int index = 0; index < entries.size(); index++) {
      if ((removedMask & (1L << index)) == 0) {
        remaining.add(entries.get(index));
      }
    }
    return remaining;
  }

  boolean isEmpty() {
    return Long.bitCount(removedMask) == entries.size();
  }

  /** Returns the lowest timestamp of the remaining entries, of which there must be one. */
  long findOldestTimestamp() {
    return listRemainingEntries().stream().mapToLong(ExpiryEntry::timestamp).min().orElseThrow();
  }

  boolean endsBefore(ExpiryEntry entry) {
    return ExpiryEntry.NAME_ORDER.compare(entries.getLast(), entry) < 0;
  }

  /** Returns the bit of the remaining entry for the stream of {@code entry}, or 0. */
  long findBit(ExpiryEntry entry) {
    int index = Collections.binarySearch(entries, entry, ExpiryEntry.NAME_ORDER);
    return index < 0 ? 0 : (1L << index) & ~removedMask;
  }
}
