package io.tandemlog.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.store.ObjectStoreException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds a backup to a target. After the loss of a pin, it continues at a later timestamp. */
public final class BackupCreation {
  private final BackupContext context;
  private final BackupTarget target;
  private @Nullable BackupClaim lastClaim;
  private boolean isSampleChecked;
  private long storedBytes;
  private long lowestRemainingBytes = Long.MAX_VALUE;

  /** Whether the last attempt has left fewer bytes to store than every earlier one. */
  private boolean hasProgressed;

  /** {@code addedBytes} counts the objects that this command has stored. */
  public record Result(BackupManifest manifest, long addedBytes) {}

  private BackupCreation(BackupContext context) {
    this.context = context;
    target = context.target();
  }

  public static CompletableFuture<Result> createBackup(BackupContext context) {
    BackupCreation creation = new BackupCreation(context);
    return context.startOnLoop(
        () ->
            context
                .runAttempts(
                    "continuing at a later timestamp",
                    creation::runAttempt,
                    () -> creation.hasProgressed)
                .thenApply(manifest -> new Result(manifest, creation.storedBytes)));
  }

  private CompletableFuture<BackupManifest> runAttempt(BackupResponse cluster) {
    hasProgressed = false;
    long claimId = context.loop().getRandom().nextLong();
    return context
        .runBlocking(() -> renewClaim(cluster.getClusterId(), claimId))
        .thenCompose(
            claim ->
                readInventory(cluster.getClusterId())
                    .thenCompose(inventory -> runPhases(cluster, claim, inventory))
                    .thenCompose(
                        manifest -> context.runBlocking(() -> completeBackup(claim, manifest))));
  }

  private CompletableFuture<BackupManifest> runPhases(
      BackupResponse cluster, BackupClaim claim, Inventory inventory) {
    BackupAttempt attempt =
        new BackupAttempt(
            context, cluster, claim.number(), inventory, bytes -> storedBytes += bytes);
    return attempt
        .runPhases()
        .whenComplete(
            (_, _) -> {
              hasProgressed = attempt.getRemainingBytes() < lowestRemainingBytes;
              lowestRemainingBytes = Math.min(lowestRemainingBytes, attempt.getRemainingBytes());
            });
  }

  /** A later attempt keeps the number, unless another command has taken a higher one. Blocks. */
  private BackupClaim renewClaim(String clusterId, long id) {
    BackupClaim previous = lastClaim;
    if (previous != null
        && previous.isStored(target)
        && target.findHighestNumber() == previous.number()) {
      return previous;
    }
    BackupClaim claim = BackupClaim.writeClaim(target, clusterId, id);
    lastClaim = claim;
    if (previous != null) {
      deleteClaim(previous);
    }
    return claim;
  }

  private CompletableFuture<Inventory> readInventory(String clusterId) {
    CompletableFuture<Inventory> reading =
        context.runBlocking(() -> new Inventory(target, clusterId));
    if (isSampleChecked) {
      return reading;
    }
    isSampleChecked = true;
    return reading.thenCompose(
        inventory ->
            new ObjectSampler(context)
                .markDamagedObjects(inventory.listReusableObjects())
                .thenCompose(
                    hasDamage ->
                        hasDamage ? readInventory(clusterId) : completedFuture(inventory)));
  }

  /** A prune that deletes the claim after the second check also finds the manifest. Blocks. */
  private BackupManifest completeBackup(BackupClaim claim, BackupManifest manifest) {
    checkComplete(claim, manifest);
    target.writeManifest(manifest);
    try {
      checkComplete(claim, manifest);
    } catch (ClaimLostException | DamagedObjectException e) {
      target.store().deleteObject(BackupTarget.getManifestName(manifest));
      throw e;
    }
    deleteClaim(claim);
    return manifest;
  }

  private void checkComplete(BackupClaim claim, BackupManifest manifest) {
    // A prune deletes the claim before any object, so this order gives the right error.
    var sizes = target.listObjects();
    if (!claim.isStored(target)) {
      throw new ClaimLostException(claim.number());
    }
    BackupTarget.listReferences(manifest).forEach(object -> BackupTarget.checkSize(object, sizes));
  }

  private void deleteClaim(BackupClaim claim) {
    try {
      target.store().deleteObject(claim.getName());
    } catch (ObjectStoreException _) {
      // The prune that deletes the backup with this number also deletes the claim.
    }
  }
}
