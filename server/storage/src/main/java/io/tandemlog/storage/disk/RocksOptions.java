package io.tandemlog.storage.disk;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** RocksDB's configuration for a memory budget. See journal/decisions/store-tuning.md. */
final class RocksOptions implements AutoCloseable {
  private static final int WRITE_BUFFER_COUNT = 3;
  private static final int BLOOM_BITS_PER_KEY = 14;

  /**
   * RocksDB raises its default over time, and an older release reports a newer one as corruption.
   */
  private static final int TABLE_FORMAT_VERSION = 7;

  /** Large filter partitions are faster to find, but cost more to load when the cache misses. */
  private static final long LARGE_PARTITION_MEMORY_BYTES = 256 << 20;

  private final LRUCache cache;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options = new Options();

  RocksOptions(long memoryBytes, boolean createsStore) {
    long writeBufferBytes = memoryBytes / 8;
    cache = new LRUCache(memoryBytes - WRITE_BUFFER_COUNT * writeBufferBytes, -1, false, 0.8);
    // Filters and indexes live in the cache in partitions, so the budget bounds them too.
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setFormatVersion(TABLE_FORMAT_VERSION)
            .setBlockCache(cache)
            .setBlockSize(8 << 10)
            .setMetadataBlockSize(memoryBytes < LARGE_PARTITION_MEMORY_BYTES ? 4 << 10 : 32 << 10)
            .setFilterPolicy(filter)
            .setPartitionFilters(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true);
    options
        .setCreateIfMissing(createsStore)
        // RocksDB tests recovery to a prefix without its write-ahead log only in this mode.
        .setAtomicFlush(true)
        .setTableFormatConfig(table)
        .setWriteBufferSize(writeBufferBytes)
        .setMaxWriteBufferNumber(WRITE_BUFFER_COUNT)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(8)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(3)
        .setMaxFileOpeningThreads(1)
        .setMaxOpenFiles(512)
        // Spreads writeback, so that one large flush does not delay the log's fsync.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringShutdown(true)
        // Its parity is written again after each change.
        .setMaxManifestFileSize(1 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  Options getOptions() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    cache.close();
  }
}
