package io.tandemlog.server.kernel;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import org.jspecify.annotations.Nullable;

/** A hash set whose lookups a {@link CacheWarmer} can prepare, one level at a time. */
@SuppressWarnings("serial")
public final class WarmableSet<K extends CacheWarmer.Source> extends ObjectOpenHashSet<K> {

  public WarmableSet(int expectedSize, float loadFactor) {
    super(expectedSize, loadFactor);
  }

  int loadSlot(int hashCode) {
    return getElement(hashCode, 0) == null ? 0 : 1;
  }

  /** Reads the headers of the first two candidates. No branch depends on them. */
  int loadElements(int hashCode) {
    return (getElement(hashCode, 0) instanceof long[][] ? 1 : 0)
        + (getElement(hashCode, 1) instanceof long[][] ? 1 : 0);
  }

  long loadReferences(int hashCode) {
    Object first = getElement(hashCode, 0);
    Object element =
        first == null || first.hashCode() == hashCode ? first : getElement(hashCode, 1);
    return element == null ? 0 : ((CacheWarmer.Source) element).loadReferences();
  }

  /** Returns the element that a lookup examines after {@code collisionCount} others. */
  private @Nullable Object getElement(int hashCode, int collisionCount) {
    Object[] elements = key;
    return elements[(HashCommon.mix(hashCode) + collisionCount) & mask];
  }
}
