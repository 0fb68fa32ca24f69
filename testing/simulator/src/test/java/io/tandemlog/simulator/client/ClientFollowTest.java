package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.FollowSet;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("FutureReturnValueIgnored")
class ClientFollowTest extends ScriptedClientFixture {
  private static final FollowOptions FROM_EARLIEST = FollowOptions.from(Position.earliest());

  private final TandemClient client = connect(createBuilder().deliveryBudgetBytes(1 << 20));
  private final List<String> events = new ArrayList<>();
  private final FollowHandler recorder =
      new FollowHandler() {
        @Override
        public void onRecord(StreamRecord record) {
          events.add(record.getStream() + record.getOffset());
        }

        @Override
        public void onOpened(String stream, long offset) {
          events.add("opened " + offset);
        }

        @Override
        public void onCaughtUp(String stream) {
          events.add("caught up");
        }

        @Override
        public void onError(String stream, TandemException error) {
          events.add(error.getCode() + " " + error.getActualValue());
        }
      };

  private void expectEvents(String... expected) {
    runUntilQuiet();
    assertThat(events).containsExactly(expected);
    events.clear();
  }

  @Test
  void reportsEachEventOnceAcrossReconnects() {
    cluster.append("s", 3, 10);
    client.follow("s", FollowOptions.from(Position.last(2)), recorder);
    expectEvents("opened 1", "s1", "s2", "caught up");
    cluster.getGateway().close();
    cluster.append("s", 1, 10);
    expectEvents("s3");
    cluster.getGateway().endFollows("s", ErrorDetail.of(ErrorCode.UNAVAILABLE, "try again"));
    cluster.append("s", 1, 10);
    expectEvents("s4");
    cluster.getGateway().endFollows("s", ErrorDetail.ofDeleted("s"));
    expectEvents("STREAM_DELETED 0");
    assertThat(cluster.getGateway().subscriptions).isEmpty();

    client.commit(createAppend("s", "a").build());
    assertThat(expectCommits("a:1<0").getFirst().seenTimestamp()).isEqualTo(2004);
  }

  @Test
  void endsAFollowWhenItsClusterWasRecreated() {
    cluster.append("s", 1, 10);
    client.follow("s", 0, recorder);
    expectEvents("opened 0", "s0", "caught up");
    cluster.clusterId++;
    cluster.getGateway().close();
    expectEvents("WRONG_CLUSTER 0");
  }

  @Test
  void keepsAFollowWhenAnotherClusterReusesOneAddress() {
    FakeCluster other = new FakeCluster();
    other.clusterId++;
    startNode("n2", other);
    cluster.addresses = List.of("n2:7400");
    client.follow("s", 0, recorder);
    expectEvents("opened 0", "caught up");
    for (int offset = 0; offset < 10; offset++) {
      cluster.getGateway().close();
      scheduler.runFor(SECOND);
      cluster.append("s", 1, 10);
      expectEvents("s" + offset);
    }
  }

  @Test
  void stalledIteratorOfADeletedStreamIsWholeOrFails() {
    cluster.append("s", 3, 10);
    RecordIterator stalled = client.createIterator("s", FROM_EARLIEST);

    runUntilQuiet();
    cluster.getGateway().endFollows("s", ErrorDetail.ofDeleted("s"));
    scheduler.runFor(5 * SECOND);
    assertThat(stalled).toIterable().hasSize(3);

    RecordIterator overBudget = client.createIterator("large", FROM_EARLIEST);
    runUntilQuiet();
    cluster.append("large", 1, 900 << 10);
    cluster.getGateway().endFollows("large", ErrorDetail.ofDeleted("large"));
    runUntilQuiet();
    assertThatThrownBy(overBudget::hasNext).hasMessageContaining("deleted before offsets 0 to 0");
  }

  @Test
  void keepsTheResolvedOffsetOfATailFollow() {
    cluster.append("s", 2, 10);
    client.follow("s", FollowOptions.from(Position.tail()), recorder);
    expectEvents("opened 2", "caught up");
    cluster.getGateway().close();
    cluster.append("s", 1, 10);
    expectEvents("s2");
  }

  @Test
  void endsAFollowOnATrimmedOffsetAGapOrAnInvalidName() {
    cluster.append("s", 5, 10);
    cluster.firstOffsets.put("s", 3L);
    client.follow("s", 1, recorder);
    expectEvents("OFFSET_TRIMMED 3");
    client.follow("$reserved", 0, recorder);
    expectEvents("INVALID_REQUEST 0");

    client.follow("s", 5, recorder);
    expectEvents("opened 5", "caught up");
    cluster.getGateway().subscriptions.values().forEach(subscription -> subscription.offset++);
    cluster.append("s", 2, 10);
    expectEvents("MALFORMED_FRAME 0");
  }

  @Test
  void fetchesNoMoreThanTheManualDemand() {
    cluster.append("s", 100, 10);
    Follow follow = client.follow("s", FROM_EARLIEST.withManualDemand(2), recorder);
    expectEvents("opened 0", "s0", "s1");
    client.reconnect();
    expectEvents();
    follow.request(1);
    expectEvents("s2");
    assertThat(cluster.sentRecordCount).isEqualTo(3);
    assertThat(follow.getNextOffset()).isEqualTo(3);
  }

  @Test
  void grantsAutomaticCreditInFewFrames() {
    cluster.append("s", 100_000, 10);
    Follow follow = client.follow("s", 0, _ -> {});
    runUntil(() -> follow.getNextOffset() == 100_000);
    assertThat(cluster.creditFrameCount).isLessThan(200);
  }

  @Test
  void deliversRecordsThatExceedTheBudget() {
    cluster.append("s", 3, Limits.MAX_RECORD_DATA_BYTES);
    List<Integer> sizes = new ArrayList<>();
    client.follow("s", 0, record -> sizes.add(record.getData().length));
    runUntil(() -> sizes.size() == 3);
    assertThat(sizes).containsOnly(Limits.MAX_RECORD_DATA_BYTES);
  }

  @Test
  void endsOnlyTheFollowWhoseHandlerThrew() {
    cluster.append("bad", 3, 10);
    cluster.append("good", 3, 10);
    FollowSet follows =
        client.createFollowSet(
            record -> {
              recorder.onRecord(record);
              if (record.getStream().equals("bad")) {
                throw new IllegalStateException("scripted handler failure");
              }
            });
    follows.add(List.of("bad", "good", "good"), FROM_EARLIEST);
    runUntilQuiet();
    assertThat(events).containsExactlyInAnyOrder("bad0", "good0", "good1", "good2");
    assertThat(follows.getFollow("bad")).isNull();
    follows.remove(List.of("good"));
    runUntilQuiet();
    assertThat(follows.size()).isZero();
    assertThat(cluster.getGateway().subscriptions).isEmpty();
  }

  @Test
  void turnsASubscribersDemandIntoCredit() {
    cluster.append("s", 10, 10);
    List<Flow.Subscription> subscriptions = new ArrayList<>();
    Flow.Subscriber<StreamRecord> subscriber =
        new Flow.Subscriber<>() {
          @Override
          public void onSubscribe(Flow.Subscription subscription) {
            subscriptions.add(subscription);
            subscription.request(2);
          }

          @Override
          public void onNext(StreamRecord record) {
            events.add(record.getData().length + " of " + record.getDataLength());
          }

          @Override
          public void onError(Throwable error) {
            events.add(error.getClass().getSimpleName());
          }

          @Override
          public void onComplete() {
            events.add("complete");
          }
        };
    var publisher = client.createPublisher("s", FROM_EARLIEST.withHeadersOnly());
    publisher.subscribe(subscriber);
    expectEvents("0 of 10", "0 of 10");
    subscriptions.getFirst().request(0);
    expectEvents("IllegalArgumentException");
    publisher.subscribe(subscriber);
    expectEvents("0 of 10", "0 of 10");
    cluster.getGateway().endFollows("s", ErrorDetail.ofDeleted("s"));
    expectEvents("complete");
  }

  @Test
  void readsExactlyTheSnapshotThroughAReconnect() {
    List<String> streams = IntStream.range(0, 200).mapToObj(i -> "s" + i + "-").toList();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < streams.size(); i++) {
      cluster.append(streams.get(i), i, 1000);
      for (int offset = 2; offset < Math.min(i, 152); offset++) {
        expected.add(streams.get(i) + offset);
      }
    }
    var read = client.read(streams, Position.offset(2), 150, recorder::onRecord);
    runUntil(() -> events.size() > 100);
    streams.forEach(stream -> cluster.append(stream, 1, 10));
    client.reconnect();

    assertThat(await(read).recordCount()).isEqualTo(expected.size());
    assertThat(events).isEqualTo(expected);
    runUntilQuiet();
    assertThat(cluster.getGateway().subscriptions).isEmpty();
  }

  @Test
  void failsAReadOfATrimmedOffsetOrFromALostCluster() {
    cluster.append("s", 100_000, 10);
    cluster.firstOffsets.put("s", 3L);
    assertThat(awaitError(client.readAll(List.of("s"), Position.offset(1))))
        .hasMessageContaining("the first offset is 3");

    var read = client.read(List.of("s"), Position.earliest(), Long.MAX_VALUE, recorder::onRecord);
    runUntil(() -> !events.isEmpty());
    nodes.get("n1:7400").crash();
    assertThat(awaitError(read).getCode()).isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void keepsNoReferenceToAFinishedRead() {
    cluster.append("s", 10, 1000);
    var records = new WeakReference<>(await(client.readAll(List.of("s"), Position.earliest())));
    runUntilQuiet();
    System.gc();
    assertThat(records.get()).isNull();
  }

  @Test
  void closesTheFollowsOfACancelledRead() {
    cluster.append("s", 100_000, 10);
    var read = client.read(List.of("s"), Position.earliest(), Long.MAX_VALUE, recorder::onRecord);
    runUntil(() -> !events.isEmpty());
    read.cancel(false);
    runUntilQuiet();
    assertThat(cluster.getGateway().subscriptions).isEmpty();
  }

  @Test
  void passesAnInterruptToNoOtherHandler() {
    List<Runnable> workers = new ArrayList<>();
    TandemClient deferred = createBuilder().handlerExecutor(workers::add).build();
    List<Boolean> interruptFlags = new ArrayList<>();
    for (String stream : List.of("a", "b")) {
      cluster.append(stream, 1, 10);
      deferred.follow(
          stream,
          0,
          _ -> {
            interruptFlags.add(Thread.currentThread().isInterrupted());
            Thread.currentThread().interrupt();
          });
    }
    runUntilQuiet();
    workers.getFirst().run();
    assertThat(Thread.interrupted()).as("the executor sees the interrupt").isTrue();
    assertThat(interruptFlags).containsExactly(false, false);
  }

  private static int drainRecords(RecordIterator records) throws InterruptedException {
    int recordCount = 0;
    while (records.poll(Duration.ZERO) != null) {
      recordCount++;
    }
    return recordCount;
  }

  @Test
  void keepsTheRecordsOfAStalledConsumerWithinTheBudget() throws InterruptedException {
    cluster.append("s", 10, 10);
    RecordIterator records = client.createIterator("s", FROM_EARLIEST);
    scheduler.runFor(2 * SECOND);
    assertThat(drainRecords(records)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"20, 10000", "20, 100000", "2, 2000000"})
  void servesEveryPollingConsumerOverTheBudget(int iteratorCount, int dataBytes)
      throws InterruptedException {
    cluster.append("s", 5, dataBytes);
    List<RecordIterator> iterators = new ArrayList<>();
    for (int i = 0; i < iteratorCount; i++) {
      client.createIterator("s", FROM_EARLIEST);
      iterators.add(client.createIterator("s", FROM_EARLIEST));
    }
    int recordCount = 0;
    for (int round = 0; round < 100; round++) {
      scheduler.runFor(2 * SECOND);
      for (RecordIterator records : iterators) {
        recordCount += drainRecords(records);
      }
    }
    assertThat(recordCount).isEqualTo(5 * iteratorCount);
  }

  @Test
  void anAbandonedLargeRecordBlocksNoOtherFollow() throws InterruptedException {
    cluster.append("large", 1, 2 << 20);
    RecordIterator abandoned = client.createIterator("large", FROM_EARLIEST);
    runUntilQuiet();
    drainRecords(abandoned);
    runUntilQuiet();
    cluster.append("s", 1000, 1000);
    Follow follow = client.follow("s", 0, _ -> {});
    runUntil(() -> follow.getNextOffset() == 1000);
  }

  @Test
  void handlersWithoutAThreadHoldNoMoreThanTheBudgetAndBlockNoIterator()
      throws InterruptedException {
    TandemClient blocked =
        createBuilder().deliveryBudgetBytes(1 << 20).handlerExecutor(_ -> {}).build();
    cluster.append("small", 64, 1);
    for (int i = 0; i < 1000; i++) {
      blocked.follow("small", 0, recorder);
    }
    scheduler.runFor(SECOND / 2);
    assertThat(cluster.sentRecordCount).isBetween(1000L, (1L << 20) / 128);

    cluster.append("s", 1, 10);
    RecordIterator records = blocked.createIterator("s", FROM_EARLIEST);
    scheduler.runFor(5 * SECOND);
    int recordCount = drainRecords(records);
    runUntilQuiet();
    assertThat(recordCount + drainRecords(records)).isEqualTo(1);
  }

  @Test
  void aPausedReadFetchesEachRecordOnce() {
    List<String> streams = IntStream.range(0, 200).mapToObj(i -> "s" + i).toList();
    streams.forEach(stream -> cluster.append(stream, 1, 10));
    ArrayDeque<Runnable> workers = new ArrayDeque<>();
    TandemClient paused = createBuilder().handlerExecutor(workers::add).build();
    var read = paused.readAll(streams, Position.earliest());
    while (!read.isDone()) {
      scheduler.runFor(2 * SECOND);
      while (!workers.isEmpty()) {
        workers.remove().run();
      }
    }
    assertThat(paused.getStatistics().getCount(ClientStatistics.Counter.REWINDS)).isZero();
    assertThat(cluster.sentRecordCount).isEqualTo(200);
  }

  @Test
  void aSlowQueueOfHandlersBlocksNoIterator() {
    List<Runnable> workers = new ArrayList<>();
    TandemClient slow =
        createBuilder().deliveryBudgetBytes(1 << 20).handlerExecutor(workers::add).build();
    cluster.append("inbox", 1, 2000);
    cluster.append("s", 1, 10);
    List<RecordIterator> iterators = new ArrayList<>();
    List<Integer> recordCounts = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      // The only worker runs the simulation while its handler waits.
      slow.follow(
          "inbox",
          0,
          _ -> {
            if (recordCounts.size() < 20) {
              scheduler.runFor(SECOND / 2);
              recordCounts.add(drainUninterruptibly(iterators.getFirst()));
            }
          });
    }
    runUntilQuiet();
    iterators.add(slow.createIterator("s", FROM_EARLIEST));

    workers.getFirst().run();

    assertThat(recordCounts).contains(1);
  }

  private static int drainUninterruptibly(RecordIterator records) {
    try {
      return drainRecords(records);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
