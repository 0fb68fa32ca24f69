package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RetentionPolicy;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@link ArchiveIdentity} of this node's store at intervals, which also writes the
 * node's object. It also looks for the {@link DeletionLock}. At the controller's leader it commits
 * the archive's id. It runs on loop 0.
 */
final class IdentityKeeper {
  private final ArchiveService service;
  private final LoopContext context;
  private final PolicyStore policies;
  private long nextCheckNanos;
  private int failureCount;
  private @Nullable String failure;
  private @Nullable String lockProblem;

  /** The id whose object this node has written. */
  private @Nullable ArchiveId storedId;

  IdentityKeeper(ArchiveService service, PolicyStore policies) {
    this.service = service;
    this.policies = policies;
    context = service.context;
    nextCheckNanos = context.loop().getNanos();
    runTick();
  }

  /** Returns the failure of the last check, once a rule or an id shows that it matters. */
  Optional<String> findFailure() {
    return Optional.ofNullable(failure)
        .filter(
            _ ->
                context.cluster().getRetentionPolicy().hasArchiveRule()
                    || !context.cluster().getArchiveId().equals(ArchiveId.NONE));
  }

  Optional<String> findLockProblem() {
    return Optional.ofNullable(lockProblem);
  }

  private void scheduleTick() {
    context.loop().schedule(service.intervalNanos, this::runTick);
  }

  private void runTick() {
    RetentionPolicy leaderPolicy = policies.getLeaderPolicy();
    if (context.loop().getNanos() - nextCheckNanos >= 0) {
      service.loadIdentity(this::checkStore);
    } else if (failure == null
        && !context
            .cluster()
            .getArchiveId()
            .isCommittedBy(context.cluster().getCluster().incarnationId())
        && leaderPolicy != null
        && leaderPolicy.hasArchiveRule()
        && context.cluster().getFormatLevel() >= FormatLevel.RELEASE_0_3_1) {
      service.loadIdentity(this::commitId);
    } else {
      scheduleTick();
    }
  }

  private void checkStore(ArchiveIdentity identity) {
    service.runTransfer(
        store -> {
          identity.checkStore(store);
          return new DeletionLock(identity.cluster()).findProblem(store);
        },
        problem -> {
          lockProblem = problem.orElse(null);
          finishCheck(null);
        },
        cause -> finishCheck(String.valueOf(cause.getMessage())));
  }

  private void finishCheck(@Nullable String newFailure) {
    failure = newFailure;
    failureCount = newFailure == null ? 0 : failureCount + 1;
    nextCheckNanos =
        context.loop().getNanos()
            + (newFailure == null
                ? service.getSweepIntervalNanos()
                : service.getRetryDelayNanos(failureCount));
    scheduleTick();
  }

  private void commitId(ArchiveIdentity identity) {
    ArchiveId id =
        storedId != null
            ? storedId
            : new ArchiveId(
                identity.cluster().incarnationId(), context.loop().getRandom().nextLong() | 1);
    storedId = id;
    service.runTransfer(
        store -> identity.storeId(store, id),
        _ -> {
          policies.commitArchiveId(id);
          scheduleTick();
        },
        cause -> finishCheck(String.valueOf(cause.getMessage())));
  }
}
