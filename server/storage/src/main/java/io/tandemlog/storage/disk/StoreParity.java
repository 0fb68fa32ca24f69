package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ParityFile} for each of RocksDB's tables and for its MANIFEST, and repairs them.
 * RocksDB's own checksums decide whether a repair has worked, so no method reports a failure. All
 * methods block. See {@code journal/decisions/store-damage.md}.
 */
final class StoreParity {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreParity.class);
  private static final String CURRENT = "CURRENT";
  private static final Pattern TABLE_NAME = Pattern.compile("\\d+\\.sst");
  private static final Pattern MANIFEST_NAME = Pattern.compile("MANIFEST-\\d+");
  private static final Pattern PARITY_NAME = Pattern.compile("parity-.*");

  private final Path directory;

  /** The name and size of the MANIFEST when its parity was written. */
  private String coveredManifest = "";

  private interface Step {
    void run() throws IOException;
  }

  StoreParity(Path directory) {
    this.directory = directory;
  }

  /**
   * Covers the MANIFEST and up to {@code maxBytes} of the live tables, and deletes the parity of
   * all other files.
   */
  void updateParity(Map<String, Long> tableSizes, long maxBytes, BooleanSupplier isCancelled) {
    try {
      List<String> liveNames = new ArrayList<>(tableSizes.keySet());
      liveNames.addAll(listNames(MANIFEST_NAME));
      Set<String> obsoleteNames = new HashSet<>(listNames(PARITY_NAME));
      liveNames.forEach(name -> obsoleteNames.remove(getParityName(name)));
      for (String name : obsoleteNames) {
        Files.deleteIfExists(directory.resolve(name));
      }
      updateManifestParity();
      long coveredBytes = 0;
      for (Map.Entry<String, Long> table :
          tableSizes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
        ParityFile parity = getParityFile(table.getKey());
        if (Files.notExists(parity.path()) && table.getValue() <= maxBytes - coveredBytes) {
          coveredBytes += table.getValue();
          parity.writeParity(isCancelled);
        }
      }
    } catch (IOException e) {
      // A compaction has deleted the file, or the disk is full. The next update tries again.
      LOGGER.debug("Cannot update the parity in {}: {}", directory, e.toString());
    }
  }

  /** Deletes the table's parity if it is damaged, so that the next update writes it again. */
  void verifyParity(String tableName) {
    ParityFile parity = getParityFile(tableName);
    if (Files.exists(parity.path()) && !parity.isIntact()) {
      runRepair(() -> Files.deleteIfExists(parity.path()));
    }
  }

  /** Repairs, in place, each table whose name occurs in {@code text}. */
  void repairTables(String text) {
    for (Matcher matcher = TABLE_NAME.matcher(text); matcher.find(); ) {
      repairFile(matcher.group(), true);
    }
  }

  /** Repairs the MANIFEST in place. The next update writes its parity again. */
  synchronized void repairManifest() {
    coveredManifest = "";
    runRepair(() -> listNames(MANIFEST_NAME).forEach(name -> repairFile(name, true)));
  }

  /** Rewrites the file that names the MANIFEST, if there is only one. The store must be closed. */
  void repairCurrentFile() {
    runRepair(
        () -> {
          List<String> names = listNames(MANIFEST_NAME);
          if (names.size() == 1 && !readManifestName().equals(names.getFirst())) {
            Path temporaryPath = directory.resolve(CURRENT + ".new");
            byte[] content = (names.getFirst() + "\n").getBytes(StandardCharsets.UTF_8);
            FileTrees.replaceFile(directory.resolve(CURRENT), temporaryPath, content);
            LOGGER.warn("Rewrote the damaged file {}", directory.resolve(CURRENT));
          }
        });
  }

  /** Replaces every damaged file by a repaired copy. The store must be closed. */
  void repairAllFiles() {
    runRepair(
        () -> {
          listNames(MANIFEST_NAME).forEach(name -> repairFile(name, false));
          listNames(TABLE_NAME).forEach(name -> repairFile(name, false));
          // RocksDB writes this file again from the MANIFEST.
          Files.deleteIfExists(directory.resolve("IDENTITY"));
        });
  }

  private synchronized void updateManifestParity() throws IOException {
    for (String name : listNames(MANIFEST_NAME)) {
      String manifest = name + " " + Files.size(directory.resolve(name));
      if (!manifest.equals(coveredManifest)) {
        repairFile(name, true); // The new parity would otherwise preserve any damage.
        getParityFile(name).writeParity(() -> false);
        coveredManifest = manifest;
      }
    }
  }

  private void repairFile(String name, boolean isInPlace) {
    ParityFile parity = getParityFile(name);
    if (Files.exists(parity.path())) {
      runRepair(
          () -> {
            int sectorCount = isInPlace ? parity.repairInPlace() : parity.repairByCopy();
            if (sectorCount > 0) {
              LOGGER.warn(
                  "Restored {} damaged sectors of {} from parity", sectorCount, parity.dataPath());
            }
          });
    }
  }

  private void runRepair(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      LOGGER.warn("Cannot repair a file in {}: {}", directory, e.toString());
    }
  }

  /** Returns the empty string if the file is missing, unreadable or malformed. */
  private String readManifestName() throws IOException {
    try {
      String line = Files.readString(directory.resolve(CURRENT), ISO_8859_1);
      return line.endsWith("\n") ? line.substring(0, line.length() - 1) : "";
    } catch (NoSuchFileException _) {
      return "";
    } catch (FileSystemException e) {
      throw e; // The file cannot be opened, which is not damage.
    } catch (IOException _) {
      return "";
    }
  }

  private List<String> listNames(Pattern pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(pattern.asMatchPredicate())
          .toList();
    }
  }

  private ParityFile getParityFile(String name) {
    return new ParityFile(directory.resolve(name), directory.resolve(getParityName(name)));
  }

  /** RocksDB numbers all its files from one counter. */
  private static String getParityName(String name) {
    return "parity-" + name.replaceAll("\\D", "");
  }
}
