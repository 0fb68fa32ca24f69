package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The messages in one buffer that address one loop, by the indexes of their headers. */
final class InboundMessages {
  /** Covers a message's header and its first fields, which are most of a small message. */
  private static final int WARMED_BYTES = 64;

  final ByteBuf buffer;
  final IntArrayList indexes = new IntArrayList();

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads.
  private int checksum;

  private InboundMessages(ByteBuf buffer) {
    this.buffer = buffer;
  }

  /**
   * Sorts well-formed {@code messages} by target loop, on the loop that has them in its cache. Each
   * non-null element has a reference to the buffer, and its own reader and writer index.
   */
  static @Nullable InboundMessages[] splitByLoop(ByteBuf messages, int loopCount) {
    @Nullable InboundMessages[] byLoop = new InboundMessages[loopCount];
    for (int index = messages.readerIndex();
        index < messages.writerIndex();
        index += PeerFrames.getMessageBytes(messages, index)) {
      int target = messages.getInt(index + PeerFrames.MESSAGE_TARGET_OFFSET);
      for (int mask = PeerFrames.getLoopMask(target, loopCount); mask != 0; mask &= mask - 1) {
        int loopIndex = Integer.numberOfTrailingZeros(mask);
        InboundMessages share = byLoop[loopIndex];
        if (share == null) {
          share = new InboundMessages(messages.retainedSlice());
          byLoop[loopIndex] = share;
        }
        share.indexes.add(index - messages.readerIndex());
      }
    }
    return byLoop;
  }

  /** Loads the start of every message at once, so that the cache misses overlap. */
  void warmCache() {
    int lastIndex = buffer.writerIndex() - 1;
    int sum = 0;
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.getInt(i);
      sum += buffer.getByte(index) + buffer.getByte(Math.min(lastIndex, index + WARMED_BYTES));
    }
    checksum = sum;
  }
}
