package io.tandemlog.cli.server;

import io.tandemlog.archive.store.DirectoryStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.S3Store;
import io.tandemlog.cli.io.BadInputException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code server} for the store of old records. */
final class ArchiveOptions {
  @Option(
      names = "--archive-url",
      paramLabel = "URL",
      description =
          "Where old records go: s3://BUCKET/PATH, or a directory that all nodes share. See retention set --archive-after.")
  @Nullable String url;

  @Option(
      names = "--archive-s3-endpoint",
      paramLabel = "URL",
      description = "An S3 server other than Amazon's. Default: AWS_ENDPOINT_URL.")
  @Nullable URI s3Endpoint;

  @Option(
      names = "--archive-s3-region",
      paramLabel = "REGION",
      description = "The bucket's region. Default: AWS_REGION, or that of the AWS profile.")
  @Nullable String s3Region;

  /** Returns null without {@code --archive-url}. It sends no request to the store. */
  @Nullable ObjectStore openStore() {
    String location = url;
    if (location == null) {
      return null;
    } else if (location.startsWith("/")) {
      return new DirectoryStore(Path.of(location));
    } else if (!location.startsWith(S3Store.SCHEME)) {
      throw new BadInputException(
          "--archive-url must be s3://BUCKET/PATH, or the absolute path of a shared directory");
    }
    try {
      return S3Store.openStore(location, s3Endpoint, s3Region);
    } catch (IllegalArgumentException | ObjectStoreException e) {
      throw new BadInputException("--archive-url: " + e.getMessage());
    }
  }
}
