package io.tandemlog.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads RocksDB's {@link NativeLibrary}. */
final class RocksLibrary {
  private static boolean isLoaded;

  private RocksLibrary() {}

  static synchronized void load(Path dataDirectory) throws IOException {
    if (isLoaded) {
      return;
    }
    NativeLibrary library =
        new NativeLibrary(
            "rocksdb",
            RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb")),
            // The name that RocksDB.loadLibrary(List) looks for.
            Environment.getJniLibraryFileName("rocksdbjni"),
            file -> RocksDB.loadLibrary(List.of(file.resolveSibling("").toString())));
    if (!library.tryLoad(dataDirectory)) {
      RocksDB.loadLibrary();
    }
    isLoaded = true;
  }
}
