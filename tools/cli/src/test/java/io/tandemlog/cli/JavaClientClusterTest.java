package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every feature of the Java client, against three real node processes. */
@Timeout(180)
class JavaClientClusterTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static TandemClient client;

  /** Collects a follow's records and events as text. */
  private static final class EventQueue implements FollowHandler {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Override
    public void onRecord(StreamRecord record) {
      events.add(record.getOffset() + "=" + record.getText());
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

    void expect(String... expected) throws InterruptedException {
      for (String event : expected) {
        assertThat(events.take()).isEqualTo(event);
      }
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new LocalCluster(new LocalClusterOptions(directory, 3).partitionCount(12));
    cluster.start();
    client = connect();
  }

  @AfterAll
  static void stopCluster() {
    if (client != null) {
      client.close();
    }
    cluster.close();
  }

  private static TandemClient connect() {
    return TandemClient.builder().servers(cluster.getAddresses()).connect();
  }

  private static CommitResult commit(Transaction.Builder builder) {
    return client.commit(builder.build()).join();
  }

  private static void append(String stream, String... texts) {
    Transaction.Builder builder = Transaction.builder();
    Arrays.stream(texts).forEach(text -> builder.append(stream, text));
    commit(builder);
  }

  private static TandemException awaitError(CompletableFuture<?> future) {
    return TandemException.unwrap(future.handle((_, error) -> error).join());
  }

  private static List<String> readTexts(String stream, Position start) {
    return client.readAll(List.of(stream), start).join().stream()
        .map(StreamRecord::getText)
        .toList();
  }

  private static EventQueue follow(String stream, Position start) {
    EventQueue events = new EventQueue();
    client.follow(stream, FollowOptions.from(start), events);
    return events;
  }

  @Test
  void returnsOffsetsInAppendOrderAndRecordsWithTheirMetadata() {
    append("meta-b", "earlier");
    CommitResult result =
        commit(
            Transaction.builder()
                .append("meta-a", "a0")
                .append("meta-b", new byte[] {1, 2, 3}, Map.of("trace", "t1", "é", ""))
                .append("meta-a", "a1"));
    assertThat(result.getOffsets()).containsExactly(0, 1, 1);

    FollowOptions options = FollowOptions.from(Position.offset(1)).withHeadersOnly();
    try (RecordIterator records = client.createIterator("meta-b", options)) {
      assertThat(records.next())
          .returns(result.getTimestamp(), StreamRecord::getTimestamp)
          .returns(client.getClientId(), StreamRecord::getClientId)
          .returns(result.getSequence(), StreamRecord::getSequence)
          .returns("meta-a", StreamRecord::getSender)
          .returns(Map.of("trace", "t1", "é", ""), StreamRecord::getHeaders)
          .returns(3, StreamRecord::getDataLength)
          .returns("", StreamRecord::getText);
    }
  }

  @Test
  void deduplicatesPipelinedKeysAcrossClients() {
    Function<Integer, Transaction> createKeyed =
        i ->
            Transaction.builder()
                .append("keyed", "r" + i)
                .append("keyed-" + i % 7, "x")
                .idempotencyKey("k" + i)
                .build();
    try (TandemClient earlier = connect()) {
      IntStream.range(0, 100)
          .mapToObj(i -> earlier.commit(createKeyed.apply(i)))
          .toList()
          .forEach(CompletableFuture::join);
    }
    var results =
        IntStream.range(0, 200).mapToObj(i -> client.commit(createKeyed.apply(i))).toList();
    for (int i = 0; i < 200; i++) {
      assertThat(results.get(i).join().isDuplicate()).isEqualTo(i < 100);
      assertThat(results.get(i).join().getOffsets()).containsExactly(i, i / 7);
    }

    Transaction other = Transaction.builder().append("keyed", "other").idempotencyKey("k8").build();
    TandemException mismatch = awaitError(client.commit(other));
    assertThat(mismatch.getCode()).isEqualTo(ErrorCode.KEY_MISMATCH);
    assertThat(mismatch.getOriginalResult().getOffsets()).containsExactly(8, 1);
  }

  @Test
  void reportsAFailedConditionAndCommitsItsSuccessors() {
    append("checked", "first");
    var failed =
        client.commit(Transaction.builder().append("checked", "no").expectOffset(0).build());
    var successor = client.commit(Transaction.builder().append("checked", "second").build());
    commit(Transaction.builder().append("checked", "third").expectOffset(2));
    assertThat(successor.join().getOffsets()).containsExactly(1);
    assertThat(awaitError(failed))
        .returns(ErrorCode.CONDITION_FAILED, TandemException::getCode)
        .returns("checked", TandemException::getStream)
        .returns("expected_offset", TandemException::getCondition)
        .returns(1L, TandemException::getActualValue);

    assertThat(commit(Transaction.builder().setCursor("checked", "c", 2)).getOffsets()).isEmpty();
    assertThat(
            awaitError(
                client.commit(Transaction.builder().expectCursor("checked", "c", 1).build())))
        .returns("cursor:c", TandemException::getCondition)
        .returns(2L, TandemException::getActualValue);
    assertThat(readTexts("checked", Position.cursor("c"))).containsExactly("third");
  }

  @Test
  void followsAndReadsFromEveryPosition() throws InterruptedException {
    append("start", "a", "b", "c");
    commit(Transaction.builder().setCursor("start", "c", 1));
    follow("start", Position.earliest()).expect("opened 0", "0=a", "1=b", "2=c", "caught up");
    follow("start", Position.last(1)).expect("opened 2", "2=c", "caught up");
    follow("start", Position.cursor("c")).expect("opened 1", "1=b", "2=c", "caught up");
    assertThat(readTexts("start", Position.last(2))).containsExactly("b", "c");
    assertThat(readTexts("start", Position.tail())).isEmpty();
    assertThat(readTexts("never-written", Position.earliest())).isEmpty();

    EventQueue tail = follow("start", Position.tail());
    EventQueue pastTail = follow("start", Position.offset(4));
    tail.expect("opened 3", "caught up");
    pastTail.expect("opened 4", "caught up");
    client.reconnect();
    append("start", "d", "e");
    tail.expect("3=d", "4=e");
    pastTail.expect("4=e");
  }

  @Test
  void endsFollowsOnTrimAndDelete() throws InterruptedException {
    append("doomed", "a", "b", "c");
    assertThat(client.trim("doomed", 2).join().firstOffset()).isEqualTo(2);
    assertThat(awaitError(client.readAll(List.of("doomed"), Position.offset(1))))
        .returns(ErrorCode.OFFSET_TRIMMED, TandemException::getCode)
        .returns(2L, TandemException::getActualValue);
    follow("doomed", Position.offset(1)).expect("OFFSET_TRIMMED 2");

    EventQueue events = follow("doomed", Position.earliest());
    events.expect("opened 2", "2=c", "caught up");
    assertThat(client.delete("doomed").join().isDeleted()).isTrue();
    events.expect("STREAM_DELETED 0");
    assertThat(awaitError(client.commit(Transaction.builder().append("doomed", "d").build())))
        .returns(ErrorCode.STREAM_DELETED, TandemException::getCode);
  }

  @Test
  void commitsListsAndReadsTheWidestTransaction() {
    List<String> streams = IntStream.range(0, 1024).mapToObj("wide-%04d"::formatted).toList();
    Transaction.Builder builder = Transaction.builder();
    streams.forEach(stream -> builder.append(stream, stream));
    commit(builder);

    assertThat(client.readAll(streams, Position.earliest()).join())
        .map(StreamRecord::getText)
        .isEqualTo(streams);
    assertThat(client.stat(streams).join()).hasSize(1024).allMatch(s -> s.nextOffset() == 1);
    assertThat(client.listStreams("wide-", "wide-0999", 100).join())
        .map(StreamSummary::name)
        .isEqualTo(streams.subList(1000, 1024));
    assertThat(client.explain("wide-0000").join()).contains("\"partition\"");
    assertThat(client.admin("status", "{}").join()).contains("\"healthy\"");
  }

  @Test
  void commitsAndReadsTheLargestTransaction() {
    byte[] data = new byte[Limits.MAX_RECORD_DATA_BYTES];
    new Random(1).nextBytes(data);
    List<String> streams = List.of("large-0", "large-1", "large-2", "large-3");
    Transaction.Builder builder = Transaction.builder();
    streams.forEach(stream -> builder.append(stream, data));
    commit(builder);
    assertThat(client.readAll(streams, Position.earliest()).join())
        .hasSize(4)
        .allMatch(record -> Arrays.equals(record.getData(), data));
  }

  @Test
  void keepsOrderAndSnapshotsWhileTheGatewayIsKilled() throws Exception {
    int transactionCount = 4000;
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    int gatewayIndex = cluster.getAddresses().indexOf(client.getGatewayAddress());
    List<String> streams = List.of("order-sender", "order-0", "order-1", "order-2");
    try (RecordIterator receipts =
        client.createIterator("order-sender", FollowOptions.from(Position.earliest()))) {
      for (int i = 0; i < transactionCount; i++) {
        results.add(
            client.commit(
                Transaction.builder()
                    .append("order-sender", "r" + i)
                    .append("order-" + i % 3, "r" + i)
                    .build()));
      }
      results.getFirst().join();
      var snapshot = client.readAll(streams, Position.earliest());
      cluster.killNode(gatewayIndex);

      for (int i = 0; i < transactionCount; i++) {
        assertThat(results.get(i).join().getOffsets()).containsExactly(i, i / 3);
        assertThat(receipts.next().getText()).isEqualTo("r" + i);
      }
      assertThat(
              snapshot.join().stream()
                  .collect(Collectors.groupingBy(StreamRecord::getText, Collectors.counting()))
                  .values())
          .containsOnly(2L);
    } finally {
      cluster.start();
    }
  }
}
