package io.tandemlog.backup;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupResponse;
import java.util.concurrent.CompletableFuture;

/** Adds a backup to a target. After the loss of a pin, it continues at a later timestamp. */
public final class BackupCreation {
  private final BackupContext context;
  private long storedBytes;

  /** {@code addedBytes} counts the objects that this command has stored. */
  public record Result(BackupManifest manifest, long addedBytes) {}

  private BackupCreation(BackupContext context) {
    this.context = context;
  }

  public static CompletableFuture<Result> createBackup(BackupContext context) {
    BackupCreation creation = new BackupCreation(context);
    return context.startOnLoop(
        () ->
            context
                .runAttempts("continuing at a later timestamp", creation::runAttempt)
                .thenApply(manifest -> new Result(manifest, creation.storedBytes)));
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
