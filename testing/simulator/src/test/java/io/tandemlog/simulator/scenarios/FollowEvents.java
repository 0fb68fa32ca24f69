package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Collects the events of a follow as text. */
final class FollowEvents implements FollowHandler {
  final List<String> texts = new ArrayList<>();
  StreamRecord lastRecord;
  long openedOffset = -1;
  long caughtUpOffset = -1;
  int historyUpdateCount;
  TandemException error;

  static FollowEvents followStream(TandemClient client, String stream, Position start) {
    FollowEvents events = new FollowEvents();
    client.follow(stream, FollowOptions.from(start), events);
    return events;
  }

  @Override
  public void onRecord(StreamRecord record) {
    lastRecord = record;
    texts.add(record.getText());
  }

  @Override
  public void onOpened(String stream, long offset) {
    openedOffset = offset;
  }

  @Override
  public void onHistoryUpdated(String stream) {
    historyUpdateCount++;
  }

  @Override
  public void onCaughtUp(String stream) {
    caughtUpOffset = openedOffset + texts.size();
  }

  @Override
  public void onError(String stream, TandemException failure) {
    error = failure;
  }

  void awaitTexts(Scenario scenario, List<String> expected) {
    scenario.cluster.waitUntil(
        "the records " + expected, () -> texts.size() >= expected.size() || error != null);
    scenario.runFor(Scenario.STEP_NANOS);
    assertThat(error).isNull();
    assertThat(texts).isEqualTo(expected);
  }

  /** Checks that the follow ends with {@code code}, after exactly the {@code expected} records. */
  void awaitEnd(Scenario scenario, ErrorCode code, String... expected) {
    scenario.cluster.waitUntil("the end of the follow", () -> error != null);
    assertThat(error.getCode()).isEqualTo(code);
    assertThat(texts).containsExactly(expected);
  }
}
