package io.tandemlog.simulator.runtime;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Allocates unpooled heap buffers and counts those that have not been released. */
public final class TrackingAllocator extends AbstractByteBufAllocator {
  private static final boolean IS_RECORDING_SITES =
      Boolean.getBoolean("tandem.simulator.leakSites");

  private final Map<String, Integer> liveCountsBySite = new TreeMap<>();
  private int liveBufferCount;
  private long liveBytes;

  /** Returns the total capacity of the live buffers. */
  public long getLiveBytes() {
    return liveBytes;
  }

  public int getLiveBufferCount() {
    return liveBufferCount;
  }

  /**
   * Returns the live buffers per allocation site, if {@code tandem.simulator.leakSites} is true.
   */
  public Map<String, Integer> getLiveCountsBySite() {
    return liveCountsBySite;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new TrackedBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return new TrackedBuffer(initialCapacity, maxCapacity);
  }

  private static String findAllocationSite() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> !frame.getClassName().startsWith("io.netty."))
                    .filter(frame -> !frame.getClassName().contains("TrackingAllocator"))
                    .findFirst()
                    .map(Object::toString)
                    .orElse("unknown"));
  }

  private final class TrackedBuffer extends UnpooledHeapByteBuf {
    private final @Nullable String site = IS_RECORDING_SITES ? findAllocationSite() : null;

    TrackedBuffer(int initialCapacity, int maxCapacity) {
      super(TrackingAllocator.this, initialCapacity, maxCapacity);
      addLiveCount(1);
      liveBytes += initialCapacity;
    }

    @Override
    public ByteBuf capacity(int newCapacity) {
      liveBytes += newCapacity - capacity();
      return super.capacity(newCapacity);
    }

    @Override
    protected void deallocate() {
      liveBytes -= capacity();
      super.deallocate();
      addLiveCount(-1);
    }

    private void addLiveCount(int change) {
      liveBufferCount += change;
      if (site != null) {
        liveCountsBySite.merge(site, change, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }
}
