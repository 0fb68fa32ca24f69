package io.tandemlog.server.kernel;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch of lookups is about to use, breadth first. The processor overlaps
 * the cache misses of one level, but waits for each in turn while it does the work itself. It is
 * only a hint, and changes no state. See {@code journal/measurements/cpu-per-exchange.md}.
 *
 * <p>It stores no reference to an object that it loads, because the type check of an array store
 * reads the object, and the collector's barrier then waits for that read.
 */
public final class CacheWarmer {

  /** The objects of more lookups would not stay in the cache. Further ones are ignored. */
  private static final int CAPACITY = 1024;

  private final @Nullable WarmableSet<?>[] sets = new WarmableSet<?>[CAPACITY];
  private final int[] hashCodes = new int[CAPACITY];
  private int lookupCount;

  /** Java has no prefetch instruction. A load whose value ends in a field is not optimized out. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** An object that refers to others that its users need. */
  public interface Source {
    /** Returns a value that depends on a field of each of those objects. */
    long loadReferences();
  }

  /** Adds the lookup of an element with {@code hashCode}. Does not read the set yet. */
  public void addLookup(WarmableSet<?> set, int hashCode) {
    if (lookupCount < CAPACITY) {
      sets[lookupCount] = set;
      hashCodes[lookupCount++] = hashCode;
    }
  }

  /** Keeps the load of {@code value} from being optimized out. */
  public void consume(long value) {
    checksum += value;
  }

  /** Loads what the added lookups need, and forgets them. */
  public void loadObjects() {
    long sum = checksum;
    for (int i = 0; i < lookupCount; i++) {
      sum += requireNonNull(sets[i]).loadSlot(hashCodes[i]);
    }
    for (int i = 0; i < lookupCount; i++) {
      sum += requireNonNull(sets[i]).loadElements(hashCodes[i]);
    }
    for (int i = 0; i < lookupCount; i++) {
      sum += requireNonNull(sets[i]).loadReferences(hashCodes[i]);
      sets[i] = null;
    }
    lookupCount = 0;
    checksum = sum;
  }
}
