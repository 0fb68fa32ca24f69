package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.context.ControlContext;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Delays the opening of a node's replicas until other nodes could tell it that its disk or its
 * metadata is outdated. See {@code journal/bugs/recovery/old-disk-of-only-voter.md}.
 */
public final class StartBarrier {
  /** How long the start waits for a node that neither answers nor refuses the connection. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ControlContext context;
  private final MemberSearch search;
  private final BooleanSupplier areWitnessesResolved;
  private long deadlineNanos;
  private boolean wasOnlyMember;

  public StartBarrier(
      ControlContext context, MemberSearch search, BooleanSupplier areWitnessesResolved) {
    this.context = context;
    this.search = search;
    this.areWitnessesResolved = areWitnessesResolved;
    deadlineNanos = context.getNanos() + TIMEOUT_NANOS;
  }

  public void runWhenPassed(Runnable task) {
    // Such a node knows no witness, so it waits for the dials of members that have joined since.
    boolean isOnlyMember = search.isOnlyMemberWithoutProof();
    if (search.requireNewAddresses(isOnlyMember) || isOnlyMember != wasOnlyMember) {
      deadlineNanos = context.getNanos() + TIMEOUT_NANOS;
    }
    wasOnlyMember = isOnlyMember;
    if ((!isOnlyMember && !search.isUpdatingMetadata() && areWitnessesResolved.getAsBoolean())
        || context.getNanos() - deadlineNanos >= 0) {
      search.onStartFinished();
      task.run();
    } else {
      context.loop().schedule(POLL_NANOS, () -> runWhenPassed(task));
    }
  }
}
