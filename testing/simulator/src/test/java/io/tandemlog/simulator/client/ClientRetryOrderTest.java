package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random refusals, aborts, delays, deadlines and disconnects against the coordinator's rules. */
class ClientRetryOrderTest {
  private static final int TRANSACTION_COUNT = 300;
  private static final long ABORTED = -1;

  private final Map<Long, Long> outcomes = new HashMap<>();
  private final Map<String, List<Integer>> logs = new TreeMap<>();
  private ScriptedClientFixture fixture;
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("client.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsAtMostOnceAndInSubmissionOrder(long seed) {
    TandemClient client = connectClient(seed);
    List<Transaction> transactions = new ArrayList<>();
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      Transaction transaction =
          ScriptedClientFixture.createAppend("s" + random.nextInt(3), Integer.toString(index))
              .build();
      transactions.add(transaction);
      client.discardFailed(transaction.getSender());
      results.add(client.commit(transaction, Duration.ofMillis(1L << random.nextInt(16))));
      fixture.scheduler.runFor(random.nextLong(2 * MILLISECOND));
    }
    fixture.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
    fixture.scheduler.runFor(20 * SECOND);

    logs.values().forEach(log -> assertThat(log).isNotEmpty().isSorted().doesNotHaveDuplicates());
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      int offset = logs.get(transactions.get(index).getSender()).indexOf(index);
      CompletableFuture<CommitResult> result = results.get(index);
      if (!result.isCompletedExceptionally()) {
        assertThat(offset)
            .isEqualTo(isDuplicate(Integer.toString(index)) ? -1 : result.join().getOffset(0));
      } else if (fixture.awaitError(result).isOutcomeKnown()) {
        assertThat(offset).as("failed transaction %d", index).isEqualTo(-1);
      } else if (offset >= 0) {
        assertThat(fixture.await(client.commit(transactions.get(index))).getOffset(0))
            .isEqualTo(offset);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void retriesInAnyOrderKeepTheOrderOfTheFirstAcceptedCalls(long seed) {
    TandemClient client = connectClient(seed);
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Transaction transaction = ScriptedClientFixture.createAppend("s", index + "0").build();
      while (!transaction.isPending()) {
        fixture.scheduler.runFor(random.nextLong(2 * MILLISECOND));
        var _ = client.commit(transaction, Duration.ofMillis(1));
      }
      results.add(commitUntilStored(client, transaction));
    }
    results.forEach(fixture::await);

    assertThat(logs.get("s")).hasSize(100).isSorted().doesNotHaveDuplicates();
  }

  private CompletableFuture<CommitResult> commitUntilStored(
      TandemClient client, Transaction transaction) {
    return client
        .commit(transaction, Duration.ofMillis(1L << random.nextInt(10)))
        .exceptionallyComposeAsync(
            _ -> commitUntilStored(client, transaction),
            task -> fixture.scheduler.schedule(random.nextLong(5 * MILLISECOND), task));
  }

  private TandemClient connectClient(long seed) {
    fixture = new ScriptedClientFixture(seed);
    random = fixture.scheduler.splitRandom();
    fixture.cluster.commitHandler = this::onCommit;
    return fixture.connect(fixture.createBuilder());
  }

  private static boolean isDuplicate(String data) {
    return data.endsWith("7");
  }

  private void onCommit(ReceivedCommit commit) {
    int draw = random.nextInt(100);
    if (draw < 4) {
      commit.answerRefused(0);
    } else if (draw < 7) {
      commit.answer(CommitStatus.RESEND);
    } else if (draw < 10) {
      commit.answer(CommitStatus.RESEND);
      runLater(commit, () -> decide(commit));
    } else {
      runLater(commit, () -> decideAndAnswer(commit));
      if (draw == 10) {
        commit.gateway().close();
      }
    }
  }

  private void decideAndAnswer(ReceivedCommit commit) {
    long offset = decide(commit);
    runLater(
        commit,
        () -> {
          if (isDuplicate(commit.data())) {
            commit.answerOffset(CommitStatus.DUPLICATE, 0);
          } else if (offset == ABORTED) {
            commit.answerAborted(ErrorCode.ABORTED);
          } else {
            commit.answerCommitted(offset);
          }
        });
  }

  /** The first PREPARE of a sequence decides it; an unknown or aborted predecessor aborts it. */
  private long decide(ReceivedCommit commit) {
    if (!outcomes.containsKey(commit.sequence())) {
      boolean isChainIntact =
          commit.previous() == 0 || outcomes.getOrDefault(commit.previous(), ABORTED) != ABORTED;
      List<Integer> log = logs.computeIfAbsent(commit.sender(), _ -> new ArrayList<>());
      if (isChainIntact && !isDuplicate(commit.data()) && random.nextInt(30) != 0) {
        outcomes.put(commit.sequence(), (long) log.size());
        log.add(Integer.parseInt(commit.data()));
      } else {
        outcomes.put(commit.sequence(), ABORTED);
      }
    }
    return outcomes.get(commit.sequence());
  }

  private void runLater(ReceivedCommit commit, Runnable task) {
    long delayNanos = random.nextInt(10) == 0 ? random.nextLong(20 * MILLISECOND) : 100_000;
    commit.gateway().loop.schedule(delayNanos, task);
  }
}
