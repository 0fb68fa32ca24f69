package io.tandemlog.server.node.runtime;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import io.tandemlog.storage.disk.NativeLibrary;
import java.io.IOException;
import java.nio.file.Path;

/** Loads zstd's native library, without which a gateway cannot validate compressed records. */
final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Unlike zstd-jni's own loader, this needs no free space after the first start. */
  static synchronized void load(Path dataDirectory) throws IOException {
    if (Native.isLoaded()) {
      return;
    }
    String fileName = "libzstd-jni-" + ZstdVersion.VERSION + ".so";
    String resource = "/linux/" + System.getProperty("os.arch") + "/" + fileName;
    NativeLibrary library =
        new NativeLibrary(
            "zstd",
            Native.class.getResource(resource),
            fileName,
            file -> {
              System.load(file.toString());
              Native.assumeLoaded();
            });
    if (!library.tryLoad(dataDirectory)) {
      Native.load();
    }
  }
}
