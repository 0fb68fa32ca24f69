package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import java.util.Arrays;

/**
 * Maps a keyed transaction's streams and appends to the offsets that are stored with its key.
 *
 * <p>The stored offsets are in canonical order, which does not depend on whether the cursors or the
 * appends came first in the frame. Unless the layout is {@link #IDENTITY}, a separator and {@code
 * appendRanks} follow them. See {@code journal/bugs/commits/key-depends-on-member-order.md}.
 *
 * @param streamRanks for each stream of the frame, its index in canonical order
 * @param appendRanks for each append, its stream's index in canonical order
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyLayout(long[] streamRanks, long[] appendRanks) {
  /** The layout of a transaction that has one append per stream, and nothing else. */
  public static final KeyLayout IDENTITY = new KeyLayout(new long[0], new long[0]);

  private static final long SEPARATOR = Long.MAX_VALUE;

  /** Bounds a KEY_MISMATCH result, because only the size of its request is charged to a budget. */
  private static final int MAX_MISMATCH_OFFSETS = 256;

  static KeyLayout read(ArrayReader input) {
    return new KeyLayout(input.readVarints(), input.readVarints());
  }

  void write(ArrayWriter output) {
    output.writeVarints(streamRanks).writeVarints(appendRanks);
  }

  boolean isIdentity() {
    return streamRanks.length == 0;
  }

  /** {@code frameOffsets} has one offset per stream, or none if a recovery has lost some. */
  public long[] toStoredOffsets(long[] frameOffsets) {
    if (isIdentity() || frameOffsets.length != streamRanks.length) {
      return frameOffsets;
    }
    long[] stored = new long[streamRanks.length + 1 + appendRanks.length];
    for (int i = 0; i < streamRanks.length; i++) {
      stored[(int) streamRanks[i]] = frameOffsets[i];
    }
    stored[streamRanks.length] = SEPARATOR;
    System.arraycopy(appendRanks, 0, stored, streamRanks.length + 1, appendRanks.length);
    return stored;
  }

  /** Converts the stored offsets of a transaction with the same content to this frame's order. */
  long[] toFrameOffsets(long[] stored) {
    return isIdentity() || stored.length < streamRanks.length
        ? stored
        : Arrays.stream(streamRanks).map(rank -> stored[(int) rank]).toArray();
  }

  /**
   * Returns the {@code stored} offsets of any transaction, or none if it has more appends than each
   * of {@code MAX_MISMATCH_OFFSETS}, its stream count and the append count of this layout's
   * transaction, which has {@code ownStreamCount} streams.
   */
  public long[] limitStoredOffsets(long[] stored, int ownStreamCount) {
    int streamCount = countStreams(stored);
    int appendCount =
        Math.max(
            MAX_MISMATCH_OFFSETS,
            Math.max(streamCount, isIdentity() ? ownStreamCount : appendRanks.length));
    int length = streamCount + 1 + appendCount;
    return length < stored.length ? Vote.NO_OFFSETS : stored;
  }

  /** Converts the stored offsets of any transaction to one per append. */
  static long[] toAppendOffsets(long[] stored) {
    int streamCount = countStreams(stored);
    if (streamCount == stored.length) {
      return stored;
    }
    long[] nextOffsets = Arrays.copyOf(stored, streamCount);
    long[] offsets = Arrays.copyOfRange(stored, streamCount + 1, stored.length);
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = nextOffsets[(int) offsets[i]]++;
    }
    return offsets;
  }

  private static int countStreams(long[] stored) {
    int streamCount = 0;
    while (streamCount < stored.length && stored[streamCount] != SEPARATOR) {
      streamCount++;
    }
    return streamCount;
  }
}
