package io.tandemlog.server.core;

import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch of work is about to use, breadth first. The processor overlaps the
 * cache misses of one level, but waits for each in turn while it does the work itself. It is only a
 * hint, and changes no state. See {@code journal/speed.md}.
 */
public final class CacheWarmer {
  /** Bounds the scratch arrays. More objects than this would not stay in the cache anyway. */
  private static final int MAX_OBJECT_COUNT = 4096;

  private final @Nullable Object[] sources;
  private final @Nullable Object[] leaves;
  private final Object[] tables;
  private final int[] slotIndexes;
  private int slotCount;
  private int sourceCount;
  private int leafCount;

  /** Java has no prefetch instruction. Loads that end in a static field cannot be optimized out. */
  @SuppressWarnings("UnusedVariable")
  private static long sink;

  private long checksum;

  /** An object that refers to others that its users need. */
  public interface Source {
    void addReferences(CacheWarmer warmer);
  }

  /** Creates a warmer for one batch of {@code itemCount} messages or operations. */
  public CacheWarmer(int itemCount) {
    int capacity = Math.min(5 * itemCount, MAX_OBJECT_COUNT);
    sources = new Object[capacity];
    leaves = new Object[capacity];
    tables = new Object[capacity / 2];
    slotIndexes = new int[capacity / 2];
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
    sourceCount = 0;
    leafCount = 0;
    // The store is practically never made, so the loops do not contend for its cache line.
    if (sum == Long.MIN_VALUE) {
      sink = sum;
    }
  }

  private int loadSlots() {
    int sum = 0;
    for (int i = 0; i < slotCount; i++) {
      sum += ((Object[]) tables[i])[slotIndexes[i]] == null ? 0 : 1;
    }
    for (int i = 0; i < slotCount; i++) {
      Object[] table = (Object[]) tables[i];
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
