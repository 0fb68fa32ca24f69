package io.tandemlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.FollowSet;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import io.tandemlog.protocol.transport.netty.NettyListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client with its own threads and a real socket, against a fake gateway. */
@Timeout(120)
class ClientThreadingTest {
  private static final FollowOptions FROM_EARLIEST = FollowOptions.from(Position.earliest());

  private final FakeCluster cluster = new FakeCluster();
  private final NettyEventLoop serverLoop =
      NettyEventLoop.start("fake-gateway", Throwable::printStackTrace);
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private String address;
  private TandemClient client;

  @BeforeEach
  void connect() throws IOException {
    NettyListener listener =
        NettyListener.bind(
            List.of(serverLoop), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    listener.startAccepting(null, Long.MAX_VALUE, _ -> cluster.accept(serverLoop));
    address = "127.0.0.1:" + listener.getPort();
    client =
        TandemClient.builder()
            .servers(address)
            .deliveryBudgetBytes(1 << 20)
            .submissionBufferBytes(1 << 20)
            .connect();
  }

  @AfterEach
  void close() {
    unblocked.complete(null);
    client.abort();
    serverLoop.close();
  }

  private void runOnServer(Runnable task) {
    CompletableFuture.runAsync(task, serverLoop::execute).join();
  }

  private static List<String> createNames(int streamCount) {
    return IntStream.range(0, streamCount).mapToObj(i -> "agent-" + i).toList();
  }

  @Test
  void blockedHandlersHoldNoBudgetAndMissNoRecord() throws InterruptedException {
    int blockedCount = 2000;
    int recordsPerStream = 20;
    List<String> streams = createNames(blockedCount);
    runOnServer(() -> streams.forEach(stream -> cluster.append(stream, recordsPerStream, 1000)));
    CountDownLatch blocked = new CountDownLatch(blockedCount);
    CountDownLatch healthyRecords = new CountDownLatch(10_000);
    CountDownLatch recordsInOrder = new CountDownLatch(blockedCount * recordsPerStream);
    Map<String, AtomicLong> expectedOffsets = new ConcurrentHashMap<>();
    FollowSet follows =
        client.createFollowSet(
            record -> {
              if (record.getStream().equals("healthy")) {
                healthyRecords.countDown();
                return;
              }
              blocked.countDown();
              unblocked.join();
              if (expectedOffsets
                  .computeIfAbsent(record.getStream(), _ -> new AtomicLong())
                  .compareAndSet(record.getOffset(), record.getOffset() + 1)) {
                recordsInOrder.countDown();
              }
            });
    follows.add(streams, FROM_EARLIEST);
    follows.add(List.of("healthy"), FROM_EARLIEST);
    blocked.await();

    runOnServer(() -> cluster.append("healthy", 10_000, 1000));
    healthyRecords.await();
    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.REWINDS)).isPositive();
    unblocked.complete(null);
    recordsInOrder.await();
  }

  @Test
  void aBlockedCompletionDelaysNoOtherCommit() throws InterruptedException {
    CompletableFuture<String> threadName = new CompletableFuture<>();
    var blockedCompletion =
        client
            .commit(Transaction.builder().append("s", "first").build())
            .thenRun(
                () -> {
                  threadName.complete(Thread.currentThread().getName());
                  unblocked.join();
                });
    runOnServer(
        () -> {
          cluster.commitHandler = commit -> commit.answerCommitted(commit.sequence());
          cluster.commits.forEach(cluster.commitHandler);
        });
    assertThat(threadName.join()).isNotEqualTo("tandem-client");

    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int i = 0; i < 50_000; i++) {
      results.add(client.commitWhenWritable(Transaction.builder().append("s", "next").build()));
    }
    assertThat(results.stream().map(result -> result.join().getOffset(0)).toList()).isSorted();
    assertThat(blockedCompletion).isNotDone();
  }

  @Test
  void anIteratorResumesAfterItStalledAndEndsOnDelete() throws InterruptedException {
    runOnServer(() -> cluster.append("s", 5000, 1000));
    RecordIterator records = client.createIterator("s", FROM_EARLIEST);
    assertThat(records.next().getOffset()).isZero();
    // Together these exceed half of the delivery budget.
    for (int i = 0; i < 16; i++) {
      client.createIterator("s", FROM_EARLIEST);
    }
    while (client.getStatistics().getCount(ClientStatistics.Counter.REWINDS) == 0) {
      Thread.sleep(20);
    }
    for (int offset = 1; offset < 5000; offset++) {
      assertThat(records.next().getOffset()).isEqualTo(offset);
    }
    assertThat(records.poll(Duration.ofMillis(10))).isNull();
    runOnServer(() -> cluster.getGateway().endFollows("s", ErrorDetail.ofDeleted("s")));
    assertThat(records.hasNext()).isFalse();
  }

  @Test
  void closeWakesABlockedIterator() {
    RecordIterator records = client.createIterator("s", FROM_EARLIEST);
    var hasNext = CompletableFuture.supplyAsync(records::hasNext, Thread::startVirtualThread);
    client.close();
    assertThatThrownBy(hasNext::join).hasMessageContaining("CLIENT_CLOSED");
  }

  @Test
  void completesFuturesWhileHandlersOccupyEveryWorker() throws InterruptedException {
    int maxWorkerCount = 16_384;
    List<String> streams = createNames(maxWorkerCount + 100);
    runOnServer(() -> streams.forEach(stream -> cluster.append(stream, 1, 1)));
    CountDownLatch blocked = new CountDownLatch(maxWorkerCount);
    client
        .createFollowSet(
            _ -> {
              blocked.countDown();
              unblocked.join();
            })
        .add(streams, FROM_EARLIEST);
    blocked.await();
    assertThat(client.stat("s")).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void completesFuturesForAHandlerThatOccupiesItsExecutor() throws Exception {
    runOnServer(() -> cluster.append("s", 1, 1));
    ExecutorService executor = Executors.newSingleThreadExecutor();
    CompletableFuture<List<Object>> results = new CompletableFuture<>();
    try (TandemClient bounded =
        TandemClient.builder().servers(address).handlerExecutor(executor).connect()) {
      bounded.follow(
          "s",
          0,
          _ -> {
            Transaction unanswered = Transaction.builder().append("s", "reply").build();
            List<StreamRecord> records = new ArrayList<>();
            bounded.read(List.of("s"), Position.earliest(), 1, records::add).join();
            results.complete(
                List.of(
                    records.size(),
                    bounded.stat("s").thenApply(_ -> bounded.stat("s").join()).join().nextOffset(),
                    bounded
                        .commit(unanswered, Duration.ofMillis(10))
                        .handle((_, error) -> TandemException.unwrap(error).getCode())
                        .join()));
          });
      assertThat(results.get(30, TimeUnit.SECONDS)).containsExactly(1, 1L, ErrorCode.TIMEOUT);
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void closeReturnsOnceAllCommitsHaveTheirResults() {
    assertThat(commitAndClose(client))
        .allMatch(CompletableFuture::isDone)
        .noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void closeInTheOnlyHandlerThreadFinishesTheCommits() {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      assertCloseInHandlerFinishesCommits(executor);
    }
  }

  @Test
  void closeOnTheEventLoopFinishesTheCommits() {
    assertCloseInHandlerFinishesCommits(Runnable::run);
  }

  @Test
  void closeWaitsForASharedLoopOnlyWhileThatRuns() {
    NettyEventLoop loop = NettyEventLoop.start("shared", Throwable::printStackTrace);
    ClientBuilder builder = TandemClient.builder().servers(address).eventLoop(loop);
    TandemClient closedLate = builder.connect();
    var results = commitAndClose(builder.connect());
    loop.close();
    closedLate.close();
    assertThat(results).allMatch(result -> result.resultNow().getOffset(0) == 7);
  }

  private void assertCloseInHandlerFinishesCommits(Executor handlerExecutor) {
    runOnServer(() -> cluster.append("input", 1, 1));
    TandemClient closing =
        TandemClient.builder().servers(address).handlerExecutor(handlerExecutor).connect();
    var results = new CompletableFuture<List<CompletableFuture<CommitResult>>>();
    closing.follow("input", 0, _ -> results.complete(commitAndClose(closing)));
    assertThat(results.join()).allMatch(result -> result.join().getOffset(0) == 7);
  }

  private List<CompletableFuture<CommitResult>> commitAndClose(TandemClient closing) {
    runOnServer(() -> cluster.commitHandler = commit -> commit.answerCommitted(7));
    try (closing) {
      return createNames(100).stream()
          .map(stream -> closing.commit(Transaction.builder().append(stream, "x").build()))
          .toList();
    }
  }
}
