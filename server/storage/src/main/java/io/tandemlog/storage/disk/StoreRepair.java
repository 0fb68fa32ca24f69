package io.tandemlog.storage.disk;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link NodeStorage#repairStore} for the closed store in {@code path}. */
record StoreRepair(Path path, long memoryBytes) {
  static final String DAMAGED_SUFFIX = ".damaged";

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRepair.class);

  /** A store that cannot be opened. */
  private record UnreadableStore(StoreDamageException damage) implements KeyValueReader {
    @Override
    public byte[] get(byte[] key) {
      throw damage;
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
      throw damage;
    }
  }

  /** Throws {@link ReadOutageException} unless {@code acceptsReadErrors} is set. */
  void repairStore(NodeStorage.Salvager salvager, boolean acceptsReadErrors) throws IOException {
    finishReplacement();
    FileTrees.deleteTree(getNewPath());
    Files.createDirectories(path);
    StoreReadCheck readCheck = new StoreReadCheck(new LocalDirectory(path, false));
    if (!acceptsReadErrors) {
      // A repaired copy of a file has zeros for the unreadable pages that parity cannot restore.
      readCheck.checkFiles(/* allowsUnreadableSmallFiles= */ true);
    }
    new StoreParity(path).repairAllFiles();
    StoreDamageException damage = findDamage();
    if (damage == null) {
      return;
    }
    if (!acceptsReadErrors) {
      readCheck.checkFiles(/* allowsUnreadableSmallFiles= */ false);
    }
    LOGGER.error(
        "Parity cannot repair the store; copying its intact parts: {}", damage.getMessage());
    createNewStore(salvager);
    // An outage may have begun or ended during the copy.
    if (findDamage() == null) {
      FileTrees.deleteTree(getNewPath());
      return;
    }
    if (!acceptsReadErrors) {
      readCheck.checkFiles(/* allowsUnreadableSmallFiles= */ false);
    }
    FileTrees.renameDurably(getNewPath(), getRepairedPath().getFileName().toString());
    finishReplacement();
  }

  /**
   * Takes the steps after the commit point of a replacement, which a crash may have interrupted.
   * Only a complete copy has the name {@link #getRepairedPath}.
   */
  void finishReplacement() throws IOException {
    if (FileTrees.isMissing(getRepairedPath())) {
      return;
    }
    if (!FileTrees.isMissing(path)) {
      String damagedName =
          FileTrees.findFreeName(path.resolveSibling(path.getFileName() + DAMAGED_SUFFIX));
      FileTrees.renameDurably(path, damagedName);
      LOGGER.warn(
          "Moved the damaged store to {}; delete it once the cluster is healthy",
          path.resolveSibling(damagedName));
    }
    FileTrees.renameDurably(getRepairedPath(), path.getFileName().toString());
  }

  private @Nullable StoreDamageException findDamage() {
    try (RocksStore store = new RocksStore(path, memoryBytes, RocksStore.Mode.OPEN)) {
      for (Verifier verifier = store.openVerifier(); verifier.getRemainingBytes() > 0; ) {
        verifier.verifyNextPart();
      }
      return null;
    } catch (StoreDamageException e) {
      return e;
    }
  }

  private void createNewStore(NodeStorage.Salvager salvager) throws IOException {
    FileTrees.createDirectories(getNewPath());
    try (RocksStore target = new RocksStore(getNewPath(), memoryBytes, RocksStore.Mode.CREATE)) {
      target.write(RangeBackup.ofStore(path)::restoreEntries);
      copyIntactParts(salvager, target);
      target.flush();
    }
  }

  private void copyIntactParts(NodeStorage.Salvager salvager, RocksStore target) {
    RocksStore source;
    try {
      source = new RocksStore(path, memoryBytes / 4, RocksStore.Mode.SALVAGE);
    } catch (StoreDamageException e) {
      salvager.copyIntactParts(new UnreadableStore(e), target);
      return;
    }
    try (source) {
      salvager.copyIntactParts(source, target);
    }
  }

  private Path getRepairedPath() {
    return path.resolveSibling(path.getFileName() + ".repaired");
  }

  private Path getNewPath() {
    return path.resolveSibling(path.getFileName() + ".new");
  }
}
