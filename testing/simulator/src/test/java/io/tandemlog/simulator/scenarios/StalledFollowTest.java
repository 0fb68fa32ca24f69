package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows without credit share a busy stream with a live follow. */
class StalledFollowTest {
  private static final int FOLLOW_COUNT = 200;
  private static final int RECORD_COUNT = 100;

  private final Scenario scenario = Scenario.startCluster(3, 1);
  private final TandemClient client =
      scenario.connectClient(scenario.listOtherNodes(scenario.cluster.findLeader(0)).getFirst());
  private final List<Follow> follows = new ArrayList<>();
  private final List<FollowEvents> events = new ArrayList<>();
  private final List<String> texts = new ArrayList<>();
  private FollowEvents live;

  @BeforeEach
  void stallFollows() {
    for (int i = 0; i < FOLLOW_COUNT; i++) {
      if (i == FOLLOW_COUNT / 2) {
        live = FollowEvents.followStream(client, "hot", Position.tail());
      }
      events.add(new FollowEvents());
      follows.add(
          client.follow(
              "hot", FollowOptions.from(Position.tail()).withManualDemand(1), events.get(i)));
    }
    scenario.runFor(SECOND);
    commitRecords(RECORD_COUNT);
  }

  @Test
  void onlyTheFirstMissedRecordVisitsAStalledFollow() {
    live.awaitTexts(scenario, texts);
    assertThat(scenario.getCount("follow.missed_push")).isEqualTo(FOLLOW_COUNT);
  }

  @Test
  void stalledFollowsCatchUpAndTakeLiveRecordsAgain() {
    follows.forEach(follow -> follow.request(10));
    commitRecords(10);
    scenario.cluster.findLeader(0).kill();
    follows.forEach(follow -> follow.request(2 * RECORD_COUNT));
    scenario.runFor(5 * SECOND);
    long missedCount = scenario.getCount("follow.missed_push");

    commitRecords(10);

    events.forEach(follow -> follow.awaitTexts(scenario, texts));
    assertThat(scenario.getCount("follow.missed_push")).isEqualTo(missedCount);
  }

  @Test
  void deleteEndsStalledFollows() {
    follows.subList(0, 10).forEach(Follow::close);
    scenario.cluster.waitFor(client.delete("hot"));
    scenario.runFor(SECOND);

    assertThat(events.subList(10, FOLLOW_COUNT))
        .allMatch(follow -> follow.error.getCode() == ErrorCode.OFFSET_TRIMMED);
  }

  @Test
  void followWhoseRecordsTheClientHasDroppedIsStillReported() {
    TandemClient reader =
        scenario.cluster.addClient(builder -> builder.deliveryBudgetBytes(64 << 10)).client();
    for (int i = 0; i < 3; i++) {
      scenario.commit(client, appendToAll("x".repeat(40_000), "large"));
    }
    reader.createIterator("large", FollowOptions.from(Position.earliest()));
    reader.createIterator("large", FollowOptions.from(Position.earliest()));
    scenario.runFor(2 * SECOND);
    assertThat(reader.getStatistics().getCount(ClientStatistics.Counter.REWINDS)).isPositive();

    JsonNode followers =
        JsonMapper.shared()
            .readTree(scenario.cluster.waitFor(client.explain("large")))
            .path("followers");

    assertThat(followers.path(0).path("stalled").asInt(0)).isEqualTo(2);
    assertThat(followers.path(0).path("max_lag").asInt(0)).isEqualTo(3);
  }

  private void commitRecords(int count) {
    for (int i = 0; i < count; i++) {
      texts.add("record-" + texts.size());
      scenario.commit(client, appendToAll(texts.getLast(), "hot"));
    }
  }
}
