package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads run at the store's rate, and a fault of one object affects only its own readers. */
class ArchiveReadTest extends ArchiveFixture {
  private static final int OBJECT_COUNT = 10;

  @Test
  void replayOfManyStreamsReadsEachRecordOnce() {
    List<String> streams = IntStream.range(0, 300).mapToObj(index -> "s-many-" + index).toList();
    startArchiving();
    for (int round = 0; round < OBJECT_COUNT; round++) {
      Transaction.Builder transaction = Transaction.builder();
      streams.forEach(stream -> transaction.append(stream, "x"));
      scenario.commit(client, transaction);
      awaitArchiving(scenario);
    }
    store.setLatencyNanos(500 * MILLISECOND);
    long startCount = store.getReadCount();
    long startNanos = scenario.getNanos();

    List<FollowEvents> follows = streams.stream().map(this::followFromStart).toList();
    cluster.waitUntil(
        "the replay", () -> follows.stream().allMatch(each -> each.texts.size() == OBJECT_COUNT));

    int recordCount = streams.size() * OBJECT_COUNT;
    assertThat(store.getReadCount() - startCount).isLessThan(recordCount + recordCount / 20);
    assertThat(scenario.getNanos() - startNanos).isLessThan(15 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 4000})
  void streamInManyObjectsArrivesFromASlowStore(int latencyMillis) {
    for (int round = 0; round < OBJECT_COUNT; round++) {
      archiveRounds(1);
    }
    store.setLatencyNanos(latencyMillis * MILLISECOND);
    long startNanos = scenario.getNanos();

    followFromStart("s-0").awaitTexts(scenario, listTexts("s-0", 0));

    assertThat(scenario.getNanos() - startNanos).isLessThan(3 * MILLISECOND * latencyMillis);
  }

  @Test
  void stalledObjectDelaysNoOtherAndShowsInTheStatus() {
    archiveRounds(1);
    archiveRounds(1);
    archiveRounds(1);
    String stalledName = findObject("s-0", 1);
    store.setStalled(stalledName, true);
    List<FollowEvents> follows =
        IntStream.range(0, 50).mapToObj(_ -> followFromStart("s-0")).toList();
    scenario.runFor(3 * SECOND);

    for (int step = 0; step < 10; step++) {
      long startNanos = scenario.getNanos();
      FollowEvents.followStream(scenario.connectClient(), "s-0", Position.offset(2))
          .awaitTexts(scenario, listTexts("s-0", 2));
      assertThat(scenario.getNanos() - startNanos).isLessThan(SECOND);
      scenario.runFor(SECOND);
    }

    assertThat(follows).allMatch(follow -> follow.texts.size() == 1);
    assertThat(readStatus(scenario)).contains(stalledName);
    store.setStalled(stalledName, false);
    follows.forEach(follow -> follow.awaitTexts(scenario, listTexts("s-0", 0)));
  }

  @Test
  void damagedResponseEndsNoFollow() {
    archiveRounds(5);
    store.setDamagedResponsePercent(70);

    STREAMS.forEach(stream -> followFromStart(stream).awaitTexts(scenario, listTexts(stream, 0)));
  }

  @Test
  void statusNamesADamagedRecordUntilItIsTrimmed() {
    archiveRounds(5);
    String name = findObject("s-0", 3);
    int size = store.listObjects(cluster.getIdentity().toString()).get(name).intValue();
    String content = new String(store.readRange(name, 0, size), StandardCharsets.ISO_8859_1);
    store.putObject(name, store.readRange(name, 0, content.indexOf("<s-0@3>")));

    FollowEvents follow = followFromStart("s-0");
    cluster.waitUntil("the follow's end", () -> follow.error != null);
    scenario.runFor(10 * SECOND);

    assertThat(follow.error.getCode()).isEqualTo(ErrorCode.RECORD_DAMAGED);
    assertThat(follow.texts).isEqualTo(listTexts("s-0", 0).subList(0, 3));
    assertThat(readStatus(scenario)).contains("has damaged records", "offset 3 of stream");
    assertThat(scenario.getCount("archive.damaged_record")).isPositive();
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 5)));
    scenario.runFor(SWEEPS_NANOS);
    assertThat(readStatus(scenario)).doesNotContain("has damaged records");
  }

  private FollowEvents followFromStart(String stream) {
    return FollowEvents.followStream(client, stream, Position.earliest());
  }
}
