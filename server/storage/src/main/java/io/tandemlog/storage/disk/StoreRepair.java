package io.tandemlog.storage.disk;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link NodeStorage#repairStore} for the closed store in {@code path}. */
record StoreRepair(Path path, long memoryBytes) {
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

  void repairStore(NodeStorage.Salvager salvager) throws IOException {
    finishReplacement();
    Files.createDirectories(path);
    new StoreParity(path).repairAllFiles();
    try (RocksStore store = new RocksStore(path, memoryBytes, RocksStore.Mode.OPEN)) {
      for (Verifier verifier = store.openVerifier(); verifier.getRemainingBytes() > 0; ) {
        verifier.verifyNextPart();
      }
    } catch (StoreDamageException e) {
      LOGGER.error("Parity cannot repair the store; copying its intact parts: {}", e.getMessage());
      replaceStore(salvager);
    }
  }

  /** Takes the last step of a replacement, which a crash may have interrupted. */
  void finishReplacement() throws IOException {
    if (FileTrees.isMissing(path) && !FileTrees.isMissing(getNewPath())) {
      FileTrees.renameDurably(getNewPath(), path.getFileName().toString());
    }
  }

  private void replaceStore(NodeStorage.Salvager salvager) throws IOException {
    String damagedName =
        FileTrees.findFreeName(path.resolveSibling(path.getFileName() + ".damaged"));
    FileTrees.deleteTree(getNewPath());
    FileTrees.createDirectories(getNewPath());
    try (RocksStore target = new RocksStore(getNewPath(), memoryBytes, RocksStore.Mode.CREATE)) {
      target.write(RangeBackup.ofStore(path)::restoreEntries);
      copyIntactParts(salvager, target);
      target.flush();
    }
    FileTrees.renameDurably(path, damagedName);
    finishReplacement();
    LOGGER.warn(
        "Moved the damaged store to {}; delete it once the cluster is healthy",
        path.resolveSibling(damagedName));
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

  private Path getNewPath() {
    return path.resolveSibling(path.getFileName() + ".new");
  }
}
