package io.tandemlog.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Adds a backup to a target. After the loss of a pin, it continues at a later timestamp. */
public final class BackupCreation {
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final BackupContext context;
  private long storedBytes;

  /** {@code addedBytes} counts the objects that this command has stored. */
  public record Result(BackupManifest manifest, long addedBytes) {}

  private BackupCreation(BackupContext context) {
    this.context = context;
  }

  public static CompletableFuture<Result> createBackup(BackupContext context) {
    return context.startOnLoop(() -> new BackupCreation(context).runAttempts(MAX_ATTEMPT_COUNT));
  }

  private CompletableFuture<Result> runAttempts(int remainingCount) {
    return context
        .describeCluster()
        .thenCompose(this::runAttempt)
        .thenApply(manifest -> new Result(manifest, storedBytes))
        .exceptionallyCompose(
            failure -> {
              if (remainingCount > 1
                  && failure.getCause() instanceof TandemException error
                  && error.getCode() == ErrorCode.EXPIRED) {
                context
                    .progress()
                    .onNotice("continuing at a later timestamp after " + error.getMessage());
                return context
                    .sleepFor(RETRY_DELAY)
                    .thenCompose(_ -> runAttempts(remainingCount - 1));
              }
              return failedFuture(failure);
            });
  }

  private CompletableFuture<BackupManifest> runAttempt(BackupResponse cluster) {
    return context
        .runBlocking(() -> new Inventory(context.target(), cluster.getClusterId()))
        .thenCompose(
            inventory ->
                new BackupAttempt(context, cluster, inventory, bytes -> storedBytes += bytes)
                    .runPhases());
  }
}
