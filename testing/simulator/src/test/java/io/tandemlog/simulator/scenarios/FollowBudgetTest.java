package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One client opens more follows than its gateway has memory for. */
class FollowBudgetTest {
  private static final int FOLLOW_COUNT = 20_000;

  /** With a name of 8 bytes, a follow counts as 256 bytes of the node's 4 MiB. */
  private static final int MAX_OPEN_COUNT = 16_384;

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedNode gateway = scenario.cluster.getNode(0);
  private final TandemClient largeClient = scenario.connectClient(gateway);
  private final List<Follow> follows = new ArrayList<>();
  private final List<FollowEvents> events = new ArrayList<>();

  @Test
  void smallClientGetsItsShareOfAFullNode() {
    openFollows(largeClient);
    scenario.runFor(SECOND);
    assertThat(countOpenedFollows()).isEqualTo(MAX_OPEN_COUNT);

    TandemClient smallClient = scenario.connectClient(gateway);
    FollowEvents follow = FollowEvents.followStream(smallClient, "small", Position.earliest());
    scenario.commit(largeClient, appendToAll("text", "small"));

    follow.awaitTexts(scenario, List.of("text"));
  }

  @Test
  void refusedFollowsRetrySlowlyAndOpenOnceOthersClose() {
    openFollows(largeClient);
    scenario.runFor(2 * SECOND);
    long refusedCount = FOLLOW_COUNT - MAX_OPEN_COUNT;
    assertThat(scenario.getCount("follow.refused")).isBetween(refusedCount, refusedCount + 1000);

    follows.subList(0, 5000).forEach(Follow::close);
    scenario.runFor(SECOND);

    assertThat(countOpenedFollows()).isEqualTo(FOLLOW_COUNT);
    assertThat(events).allMatch(follow -> follow.error == null);
  }

  @Test
  void connectionsThatCloseWhileOpeningReleaseAllTheirMemory() {
    for (int i = 1; i <= 5; i++) {
      TandemClient client = scenario.connectClient(gateway);
      openFollows(client);
      scenario.runFor(i * SECOND / 40);
      follows.subList(0, FOLLOW_COUNT / 2).forEach(Follow::close);
      scenario.runFor(SECOND / 200);
      client.close();
    }
    scenario.runFor(SECOND);

    openFollows(largeClient);
    scenario.runFor(SECOND);

    assertThat(countOpenedFollows()).isEqualTo(MAX_OPEN_COUNT);
  }

  private void openFollows(TandemClient client) {
    follows.clear();
    events.clear();
    for (int i = 0; i < FOLLOW_COUNT; i++) {
      events.add(new FollowEvents());
      follows.add(
          client.follow("s-%06d".formatted(i), FollowOptions.from(Position.tail()), events.get(i)));
    }
  }

  private long countOpenedFollows() {
    return events.stream().filter(follow -> follow.openedOffset >= 0).count();
  }
}
