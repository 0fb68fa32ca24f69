package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.MessageTargets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Plans and status rounds take seconds on their worker here, while the cluster changes. */
class ControlWorkerTest {
  private final ControlFixture fixture =
      ControlFixture.startCluster(
          1, ClusterSettings.createDefault(5, 10).withPlacement(1, Duration.ofSeconds(2)));
  private final SimulatedNode leader = findControllerLeader();
  private final SimulatedNode follower =
      fixture.cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList().getLast();

  @Test
  void rebuildThatWasPlannedBeforeNodeReturnedIsNotCommitted() {
    long changeCount = startRebuildPlan();

    follower.getProcess().resume();
    fixture.runFor(30 * SECOND);

    assertThat(getChangeCount()).isEqualTo(changeCount);
  }

  @Test
  void slowPlanDelaysNoCommitAndIsCommittedIfItsInputsAreCurrent() {
    long changeCount = startRebuildPlan();
    follower.kill();

    fixture.commitRecords();
    assertThat(getChangeCount()).isEqualTo(changeCount);

    fixture.runFor(10 * SECOND);
    assertThat(getChangeCount()).isEqualTo(changeCount + 1);
  }

  @Test
  void requestIsCommittedAlthoughHealthChangesDuringItsPlan() {
    fixture.runFor(5 * SECOND);
    long changeCount = getChangeCount();
    leader.getProcess().setComputationNanos(10 * SECOND);
    fixture.runCommand(follower, "drain", "{\"node\": 2, \"leaders_only\": true}");
    fixture.runFor(SECOND);

    follower.kill();
    fixture.runFor(11 * SECOND);

    assertThat(getChangeCount()).isEqualTo(changeCount + 1);
  }

  @Test
  void concurrentStatusCallersShareOneDocumentAndAreBounded() {
    List<String> documents = new ArrayList<>();
    List<ErrorCode> errors = new ArrayList<>();
    AdminService.Reply reply =
        new AdminService.Reply() {
          @Override
          public void succeed(String resultJson) {
            documents.add(resultJson);
          }

          @Override
          public void requestRepeat(String argumentsJson) {
            throw new AssertionError("status requested a repeat with " + argumentsJson);
          }

          @Override
          public void fail(ErrorCode code, String message) {
            errors.add(code);
          }
        };

    for (int i = 0; i < 300; i++) {
      follower.getNode().getAdminService().execute("status", "{}", reply);
    }
    fixture.runFor(SECOND);

    // The first caller starts a round, and 256 wait for the next one.
    assertThat(documents).hasSize(257);
    assertThat(errors).hasSize(43).containsOnly(ErrorCode.OVERLOADED);
    Set<String> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    instances.addAll(documents);
    assertThat(instances.size()).isEqualTo(2);
  }

  @Test
  void statusNeedsNoDiskWorker() {
    follower.getProcess().setWorkersBlocked(true);

    assertThat(fixture.runCommand(follower, "status", "{}").path("nodes").size()).isEqualTo(5);
  }

  /**
   * Returns the count of changes, while a plan that rebuilds the follower's replicas is running.
   */
  private long startRebuildPlan() {
    fixture.runFor(5 * SECOND);
    long changeCount = getChangeCount();
    leader.getProcess().setComputationNanos(10 * SECOND);
    follower.getProcess().pause();
    // The first plan starts when the follower is down. The second, 10 s later, sees it as lost.
    fixture.runFor(14 * SECOND);
    return changeCount;
  }

  private long getChangeCount() {
    return fixture.getCount("controller.metadata_changed");
  }

  private SimulatedNode findControllerLeader() {
    return requireNonNull(fixture.cluster.findLeader(MessageTargets.CONTROLLER_GROUP));
  }
}
