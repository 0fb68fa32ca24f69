package io.tandemlog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Collects a frame or a message whose declared length is not trusted until its bytes arrive. */
public final class Reassembly {
  /** Bounds both the memory held per received byte and the bytes that are copied twice. */
  private static final int GROWTH_FACTOR = 8;

  private Reassembly() {}

  /**
   * Moves bytes from {@code input} to {@code partial} until that holds {@code totalBytes}, and
   * returns it. A null {@code partial} starts a new buffer.
   */
  public static ByteBuf append(
      ByteBufAllocator allocator, @Nullable ByteBuf partial, ByteBuf input, int totalBytes) {
    int heldBytes = partial == null ? 0 : partial.readableBytes();
    int addedBytes = Math.min(input.readableBytes(), totalBytes - heldBytes);
    // Counting down from the total keeps the buffer small that the last step has beside the whole.
    int capacity = totalBytes;
    while (capacity / GROWTH_FACTOR >= Math.max(1, heldBytes + addedBytes)) {
      capacity /= GROWTH_FACTOR;
    }
    ByteBuf output = partial == null ? allocator.buffer(capacity) : partial;
    if (!output.isWritable(addedBytes)) {
      output.capacity(capacity);
    }
    return output.writeBytes(input, addedBytes);
  }
}
