package io.tandemlog.server.core;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;

/** A hash set whose lookups a {@link CacheWarmer} can prepare. */
@SuppressWarnings("serial")
public final class WarmableSet<K> extends ObjectOpenHashSet<K> {
  public WarmableSet(int expectedSize, float loadFactor) {
    super(expectedSize, loadFactor);
  }

  /** Adds the element that a lookup of {@code probe} examines first, and the one after it. */
  public void warmLookup(Object probe, CacheWarmer warmer) {
    Object[] slots = key;
    int index = HashCommon.mix(probe.hashCode()) & mask;
    warmer.add(slots[index]);
    warmer.addLeaf(slots[(index + 1) & mask]);
  }
}
