package io.tandemlog.server.kernel;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch of work is about to use, breadth first. The processor overlaps the
 * cache misses of one level, but waits for each in turn while it does the work itself. It is only a
 * hint, and changes no state. See {@code journal/measurements/cpu-per-exchange.md}.
 */
public final class CacheWarmer {
  /** More objects than this would not stay in the cache. Further ones are ignored. */
  private static final int CAPACITY = 2048;

  private final @Nullable Object[] sources = new Object[CAPACITY];
  private final @Nullable Object[] leaves = new Object[CAPACITY];
  private final Object[] @Nullable [] tables = new Object[CAPACITY / 2][];
  private final int[] slotIndexes = new int[CAPACITY / 2];
  private int slotCount;
  private int sourceCount;
  private int leafCount;

  /** Java has no prefetch instruction. A load whose value ends in a field is not optimized out. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** An object that refers to others that its users need. */
  public interface Source {
    void addReferences(CacheWarmer warmer);
  }

  /** Adds an object, and what it refers to if it is a {@link Source}. Does not read it yet. */
  public void add(@Nullable Object source) {
    if (source != null && sourceCount < sources.length) {
      sources[sourceCount++] = source;
    }
  }

  /** Adds the element of an open hash table, and the next one, which a collision examines. */
  public void addSlot(Object[] table, int index) {
    if (slotCount < tables.length) {
      tables[slotCount] = table;
      slotIndexes[slotCount++] = index;
    }
  }

  /** Adds an object without what it refers to. */
  public void addLeaf(@Nullable Object leaf) {
    if (leaf != null && leafCount < leaves.length) {
      leaves[leafCount++] = leaf;
    }
  }

  /** Keeps the load of {@code value} from being optimized out. */
  public void consume(long value) {
    checksum += value;
  }

  /** Loads everything that was added, and forgets it. */
  public void loadObjects() {
    long sum = checksum + loadSlots();
    int sourceStart = 0;
    int leafStart = 0;
    while (sourceStart < sourceCount || leafStart < leafCount) {
      int sourceEnd = sourceCount;
      sum +=
          loadHeaders(sources, sourceStart, sourceEnd) + loadHeaders(leaves, leafStart, leafCount);
      leafStart = leafCount;
      for (; sourceStart < sourceEnd; sourceStart++) {
        if (sources[sourceStart] instanceof Source source) {
          source.addReferences(this);
        }
      }
    }
    checksum = sum;
    Arrays.fill(sources, 0, sourceCount, null);
    Arrays.fill(leaves, 0, leafCount, null);
    sourceCount = 0;
    leafCount = 0;
  }

  private int loadSlots() {
    int sum = 0;
    for (int i = 0; i < slotCount; i++) {
      sum += requireNonNull(tables[i])[slotIndexes[i]] == null ? 0 : 1;
    }
    for (int i = 0; i < slotCount; i++) {
      Object[] table = requireNonNull(tables[i]);
      tables[i] = null;
      int index = slotIndexes[i];
      if (table[index] != null) {
        add(table[index]);
        addLeaf(table[Math.min(index + 1, table.length - 1)]);
      }
    }
    slotCount = 0;
    return sum;
  }

  /** No branch here depends on a loaded object, so all the misses overlap. */
  private static int loadHeaders(@Nullable Object[] objects, int start, int end) {
    int sum = 0;
    for (int i = start; i < end; i++) {
      sum += objects[i] instanceof long[][] ? 1 : 0;
    }
    return sum;
  }
}
