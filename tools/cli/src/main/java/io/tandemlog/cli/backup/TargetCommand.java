package io.tandemlog.cli.backup;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.store.DirectoryStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.S3Store;
import io.tandemlog.backup.BackupContext;
import io.tandemlog.backup.BackupException;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.backup.RelayConnections;
import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A command on the backups in a directory or in S3. */
abstract class TargetCommand implements Callable<Integer> {
  private static final int RELAYED_OBJECT_BYTES = 4 << 20;
  private static final int UPLOADED_OBJECT_BYTES = 8 << 20;

  final Console console;

  @Parameters(
      paramLabel = "TARGET",
      description = "A directory on this machine, or s3://BUCKET/PATH.")
  private String location = "";

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "An S3 server other than Amazon's. Default: AWS_ENDPOINT_URL.")
  private @Nullable URI s3Endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      description = "The bucket's region. Default: AWS_REGION, or that of the AWS profile.")
  private @Nullable String s3Region;

  @Option(names = "--json", description = "Print each result as one JSON object.")
  private boolean isJson;

  /** The options of the commands that move objects between a cluster and the target. */
  static final class TransferOptions {
    @Option(
        names = "--relay",
        description = "Pass the data through this machine, if the nodes cannot reach S3.")
    private boolean isRelayed;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();
  }

  TargetCommand(Console console) {
    this.console = console;
  }

  /** Returns the exit code. */
  abstract int runOnTarget(BackupTarget target);

  @Override
  public final Integer call() {
    try (ObjectStore store = BadInputException.checkInput(this::openStore)) {
      return runOnTarget(new BackupTarget(store));
    } catch (RuntimeException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      if (cause instanceof BackupException
          || cause instanceof ObjectStoreException
          || cause instanceof DamagedObjectException) {
        console.printNotice(String.valueOf(cause.getMessage()));
        return ExitCode.SOFTWARE;
      }
      throw e;
    }
  }

  final <T> T runTransfer(
      BackupTarget target,
      TransferOptions options,
      Function<BackupContext, CompletableFuture<T>> operation) {
    boolean isRelayed = options.isRelayed || target.store().getUrlSigner() == null;
    int objectBytes = isRelayed ? RELAYED_OBJECT_BYTES : UPLOADED_OBJECT_BYTES;
    CompletableFuture<T> loopFailure = new CompletableFuture<>();
    List<TandemClient> clients = new ArrayList<>();
    try (ExecutorService workers = Executors.newCachedThreadPool();
        NettyEventLoop loop =
            NettyEventLoop.start("tandem-backup", loopFailure::completeExceptionally);
        BackupProgress progress = new BackupProgress(console)) {
      clients.add(options.clientOptions.connect());
      while (isRelayed && clients.size() < RelayConnections.CONNECTION_COUNT) {
        clients.add(options.clientOptions.createBuilder().build());
      }
      return operation
          .apply(
              new BackupContext(
                  new RelayConnections(clients),
                  target,
                  isRelayed,
                  loop,
                  workers,
                  objectBytes,
                  progress))
          .applyToEither(loopFailure, result -> result)
          .join();
    } finally {
      clients.forEach(TandemClient::close);
    }
  }

  static ObjectNode describeAsJson(BackupManifest manifest) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("backup", manifest.getNumber())
        .put("timestamp", Long.toString(manifest.getTimestamp()))
        .put("cluster_id", manifest.getClusterId())
        .put("streams", countStreams(manifest))
        .put("records", BackupTarget.sumRecords(manifest).getRecordCount())
        .put("bytes", BackupTarget.sumObjectBytes(manifest));
  }

  static String describeAsText(BackupManifest manifest) {
    return "backup %d of %s: %d streams, %d records, %s"
        .formatted(
            manifest.getNumber(),
            Instant.EPOCH.plus(manifest.getTimestamp(), ChronoUnit.MICROS),
            countStreams(manifest),
            BackupTarget.sumRecords(manifest).getRecordCount(),
            ByteSizes.formatSize(BackupTarget.sumObjectBytes(manifest)));
  }

  final void printResult(ObjectNode json, String text) {
    console.printResult(isJson ? json.toString() : text);
  }

  private ObjectStore openStore() {
    if (location.startsWith(S3Store.SCHEME)) {
      return S3Store.openStore(location, s3Endpoint, s3Region);
    } else if (location.isEmpty() || location.matches("(?s)(\\w+:/|s3:).*")) {
      throw new BadInputException("TARGET must be a directory or s3://BUCKET/PATH");
    }
    return new DirectoryStore(Path.of(location));
  }

  private static long countStreams(BackupManifest manifest) {
    return manifest.getPartitionsList().stream().mapToLong(PartitionBackup::getStreamCount).sum();
  }
}
