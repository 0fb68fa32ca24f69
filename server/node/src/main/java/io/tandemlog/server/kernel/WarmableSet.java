package io.tandemlog.server.kernel;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;

/** A hash set whose lookups a {@link CacheWarmer} can prepare. */
@SuppressWarnings("serial")
public final class WarmableSet<K> extends ObjectOpenHashSet<K> {
  public WarmableSet(int expectedSize, float loadFactor) {
    super(expectedSize, loadFactor);
  }

  /** Adds the element that a lookup of an object with {@code hashCode} examines first. */
  public void warmLookup(int hashCode, CacheWarmer warmer) {
    warmer.addSlot(key, HashCommon.mix(hashCode) & mask);
  }
}
