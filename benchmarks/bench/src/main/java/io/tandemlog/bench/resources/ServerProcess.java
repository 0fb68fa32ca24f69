package io.tandemlog.bench.resources;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A running node.
 *
 * @param advertisedPort the port that its peers dial
 */
public record ServerProcess(long pid, int advertisedPort, @Nullable Path dataDirectory) {
  String getName() {
    return dataDirectory == null ? "port " + advertisedPort : dataDirectory.toString();
  }
}
