package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.control.metadata.MemberCount;
import io.tandemlog.server.control.metadata.MetadataService;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the opening of a node's replicas until other nodes could tell it that its disk or its
 * metadata is outdated.
 *
 * <p>A disk from the time when its node was the only member names no other node. So an only member
 * admits nodes only while its join list names one, and after a reboot it waits for an answer from
 * every join address. See {@code journal/decisions/stated-identity.md}.
 */
public final class StartBarrier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartBarrier.class);

  /** How long the start waits for a member that neither answers nor refuses the connection. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ControlContext context;
  private final StoredMembership membership;
  private final MetadataService metadata;
  private final PeerAdmission admission;
  private final MemberSearch search;
  private final JoinListPoller poller;
  private long deadlineNanos;

  /** The join addresses that an only member still waits for. */
  private List<String> awaitedAddresses = List.of();

  private boolean hasLoggedWait;

  public StartBarrier(
      ControlContext context,
      StoredMembership membership,
      MetadataService metadata,
      PeerAdmission admission,
      MemberSearch search) {
    this.context = context;
    this.membership = membership;
    this.metadata = metadata;
    this.admission = admission;
    this.search = search;
    poller = search.getPoller();
  }

  /** Starts the search for members, and runs {@code task} once the replicas may open. */
  public void start(BooleanSupplier areWitnessesResolved, Runnable task) {
    deadlineNanos = context.getNanos() + TIMEOUT_NANOS;
    poller.setRequiresAllAnswers(isOnlyMember() && hasLostProof());
    search.start();
    runWhenPassed(areWitnessesResolved, task);
  }

  /** Returns why this node takes no part in its cluster, or null. */
  public @Nullable Problem findProblem() {
    if (admission.getExclusion() != null) {
      return admission.getExclusion();
    }
    return awaitedAddresses.isEmpty() ? search.findProblem() : describeWait();
  }

  /**
   * Throws a {@link CommandException} if a backup of this disk could pass the barrier alone after
   * the admission of the node at {@code newAddress}.
   */
  public void checkGrowth(String ownAddress, String newAddress) {
    if (isOnlyMember() && !poller.hasOtherAddress()) {
      throw CommandException.ofUnavailable(
          "%s is the only member, and its --join names no other node; restart it with the --join list of the grown cluster, such as %s,%s"
              .formatted(ownAddress, ownAddress, newAddress));
    }
  }

  private void runWhenPassed(BooleanSupplier areWitnessesResolved, Runnable task) {
    String duplicateAddress = poller.findDuplicateAddress();
    if (duplicateAddress != null && hasLostProof()) {
      admission.excludeAsDuplicate("at " + duplicateAddress);
      return;
    }
    boolean requiresAllAnswers = isOnlyMember() && hasLostProof();
    poller.setRequiresAllAnswers(requiresAllAnswers);
    awaitedAddresses = requiresAllAnswers ? poller.listUnansweredAddresses() : List.of();
    if (!awaitedAddresses.isEmpty()) {
      // The members that newer metadata names get the whole timeout.
      deadlineNanos = context.getNanos() + TIMEOUT_NANOS;
      logWait();
    } else if ((!isUpdatingMetadata() && areWitnessesResolved.getAsBoolean())
        || context.getNanos() - deadlineNanos >= 0) {
      poller.setRequiresAllAnswers(false);
      task.run();
      return;
    }
    context.loop().schedule(POLL_NANOS, () -> runWhenPassed(areWitnessesResolved, task));
  }

  private boolean isOnlyMember() {
    return MemberCount.countMembers(metadata.getMetadata(), id -> id != context.nodeId())
            .sideCount()
        == 0;
  }

  private boolean hasLostProof() {
    return membership.identity().lastStart().startCount() > 0
        && !membership.continuity().hasAnyProof();
  }

  /** Returns whether a call or a write that is in progress may change the published metadata. */
  private boolean isUpdatingMetadata() {
    return poller.hasPendingCalls()
        || admission.isFetchingMetadata()
        || metadata.getLatestVersion() != metadata.getMetadata().version();
  }

  private void logWait() {
    if (!hasLoggedWait && !isUpdatingMetadata()) {
      hasLoggedWait = true;
      Problem wait = describeWait();
      LOGGER.warn("Not serving yet, because {}; {}", wait.cause(), wait.nextStep());
    }
  }

  private Problem describeWait() {
    return Problem.ofUnavailable(
        "this disk may predate the nodes at %s, which do not answer".formatted(awaitedAddresses),
        "start them, or remove them from --join if the cluster has only this node");
  }
}
