package io.tandemlog.storage.disk;

import io.tandemlog.storage.Verifier;
import java.nio.file.Path;
import java.util.ArrayDeque;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the store's table files, one per step. It repairs what their parity can restore. */
final class TableVerifier implements Verifier {
  /**
   * Each file gets a cache of its own, because the store's may hold intact copies of its blocks.
   */
  private static final long MEMORY_BYTES = 4 << 20;

  private final RocksStore store;
  private final StoreParity parity;
  private final ArrayDeque<LiveFileMetaData> tables;
  private long remainingBytes;

  /** The page cache would hide damage on the device, and lose more useful pages to this scan. */
  private boolean usesDirectReads = true;

  TableVerifier(RocksStore store, StoreParity parity) {
    this.parity = parity;
    this.store = store;
    tables = new ArrayDeque<>(store.listTables());
    remainingBytes = tables.stream().mapToLong(LiveFileMetaData::size).sum();
  }

  @Override
  public long getRemainingBytes() {
    return remainingBytes;
  }

  @Override
  public long verifyNextPart() {
    LiveFileMetaData table = tables.remove();
    remainingBytes -= table.size();
    try {
      verifyOrRepairTable(table);
    } catch (RocksDBException e) {
      if (isLive(table)) {
        throw store.translateFailure(e);
      }
    }
    parity.verifyParity(RocksStore.getTableName(table));
    return table.size();
  }

  /** Repairs by name, because some of RocksDB's messages do not name the damaged file. */
  private void verifyOrRepairTable(LiveFileMetaData table) throws RocksDBException {
    try {
      verifyTable(table);
    } catch (RocksDBException _) {
      if (isLive(table)) {
        parity.repairTables(RocksStore.getTableName(table));
        verifyTable(table);
      }
    }
  }

  private void verifyTable(LiveFileMetaData table) throws RocksDBException {
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES, false);
        SstFileReader reader =
            new SstFileReader(options.getOptions().setUseDirectReads(usesDirectReads))) {
      reader.open(Path.of(table.path(), table.fileName()).toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // A file system without direct I/O answers EINVAL, which has no status code of its own.
      if (!usesDirectReads || !String.valueOf(e.getMessage()).contains("Invalid argument")) {
        throw e;
      }
      usesDirectReads = false;
      verifyTable(table);
    }
  }

  private boolean isLive(LiveFileMetaData table) {
    return store.listTables().stream().anyMatch(live -> live.fileName().equals(table.fileName()));
  }
}
