package io.tandemlog.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Upgrades three nodes of an earlier release that were killed with transactions in doubt. The
 * script in {@code testing/upgrade} wrote the archives; the property {@code tandem.killed.archive}
 * names another.
 */
class KilledReleaseTest {
  private static final String COUNTER = "counter";
  private static final String DELETED = "deleted";
  private static final int NODE_COUNT = 3;
  private static final int CURSOR_PERIOD = 10;

  @TempDir Path directory;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final Map<Integer, Server> servers = new HashMap<>();

  /** A transaction, and what the release answered: "committed", "failed" or "unknown". */
  record Submission(
      int index,
      List<String> streams,
      boolean isKeyed,
      long expectedCount,
      String outcome,
      long timestamp,
      List<Long> offsets) {
    Transaction createRepeat() {
      Transaction.Builder builder = Transaction.builder().idempotencyKey("key-" + index);
      streams.forEach(stream -> builder.append(stream, Integer.toString(index)));
      if (expectedCount >= 0) {
        builder
            .expectCursor(COUNTER, "count", expectedCount)
            .setCursor(COUNTER, "count", expectedCount + 1);
      }
      if (index % CURSOR_PERIOD == 0) {
        builder.setCursor(streams.getFirst(), "last", index);
      }
      return builder.build();
    }

    List<String> listLiveStreams() {
      return streams.stream().filter(stream -> !stream.equals(DELETED)).toList();
    }
  }

  record Copy(int index, String stream, long offset, long timestamp) {}

  @AfterEach
  void stopServers() {
    servers.values().forEach(Server::kill);
    assertThat(failures).isEmpty();
  }

  static List<String> listArchives() {
    String archive = System.getProperty("tandem.killed.archive");
    return archive != null
        ? List.of(archive)
        : List.of(
            "src/test/resources/release-0.1.0-killed.zip",
            "src/test/resources/data-format-4-killed.zip",
            "src/test/resources/data-format-5-killed.zip");
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void everyTransactionIsWholeOrAbsentOnEveryReplica(String archive)
      throws IOException, InterruptedException {
    DataArchives.extractArchive(Path.of(archive), directory);
    List<Submission> submissions = readSubmissions();
    List<String> streams =
        submissions.stream().flatMap(one -> one.listLiveStreams().stream()).distinct().toList();
    startServers(NODE_COUNT);
    try (TandemClient client = TandemClient.builder().servers(addresses).build()) {
      List<Copy> copies = readCopies(client, streams);
      Map<Integer, List<Copy>> copiesByIndex =
          copies.stream().collect(Collectors.groupingBy(Copy::index));
      submissions.forEach(
          one -> checkOutcome(one, copiesByIndex.getOrDefault(one.index, List.of())));
      assertThat(submissions)
          .filteredOn(one -> one.outcome.equals("unknown") && one.streams.size() > 1)
          .map(one -> copiesByIndex.containsKey(one.index))
          .contains(true, false);
      for (String stream : streams) {
        checkStream(client, stream, submissions, copies);
      }
      assertThat(client.stat(DELETED).join().isDeleted()).isTrue();

      for (int index = 0; index < NODE_COUNT; index++) {
        waitUntilHealthy(client);
        requireNonNull(servers.remove(index)).close();
        assertThat(readCopies(client, streams)).isEqualTo(copies);
        startServer(index);
      }
      checkKeys(client, submissions, copiesByIndex);
    }
  }

  /** {@code trust-disk} raises the recovery number, as a recovery by release 0.1.0 has done. */
  @Test
  void convertedTransactionsEndNoFollowUnderAHigherRecoveryNumber() throws IOException {
    DataArchives.extractArchive(Path.of("src/test/resources/release-0.1.0-killed.zip"), directory);
    List<String> streams =
        readSubmissions().stream()
            .flatMap(one -> one.listLiveStreams().stream())
            .distinct()
            .toList();
    startServers(NODE_COUNT - 1);
    try (TandemClient client = TandemClient.builder().servers(addresses).build()) {
      var read = client.readAll(streams, Position.earliest());
      while (!read.isDone()) {
        client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}").join();
      }

      assertThat(read.join()).isNotEmpty();
      assertThat(client.admin("status", "{\"counters\":true}").join())
          .contains("commit.mixed_outcome")
          .doesNotContain("commit.stream_epoch_raised");
    }
  }

  private static void checkOutcome(Submission submission, List<Copy> copies) {
    if (copies.isEmpty()) {
      assertThat(submission.outcome).as("%s", submission).isNotEqualTo("committed");
      return;
    }
    assertThat(submission.outcome).as("%s", submission).isNotEqualTo("failed");
    assertThat(copies)
        .map(Copy::stream)
        .containsExactlyInAnyOrderElementsOf(submission.listLiveStreams());
    assertThat(copies).map(Copy::timestamp).containsOnly(copies.getFirst().timestamp);
    if (submission.outcome.equals("committed")) {
      checkResult(submission, copies, submission.timestamp, submission.offsets);
    }
  }

  private static void checkResult(
      Submission submission, List<Copy> copies, long timestamp, List<Long> offsets) {
    for (Copy copy : copies) {
      long offset = offsets.get(submission.streams.indexOf(copy.stream));
      assertThat(copy).isEqualTo(new Copy(submission.index, copy.stream, offset, timestamp));
    }
  }

  private static void checkStream(
      TandemClient client, String stream, List<Submission> submissions, List<Copy> allCopies) {
    List<Copy> copies = allCopies.stream().filter(copy -> copy.stream.equals(stream)).toList();
    assertThat(copies).map(Copy::timestamp).isSorted();
    Map<String, Long> cursors = client.stat(stream).join().cursors();
    if (stream.equals(COUNTER)) {
      assertThat(cursors).containsEntry("count", (long) copies.size());
      assertThat(copies).allMatch(copy -> submissions.get(copy.index).expectedCount == copy.offset);
    }
    List<Integer> sentIndexes =
        copies.stream()
            .map(Copy::index)
            .filter(index -> submissions.get(index).streams.getFirst().equals(stream))
            .toList();
    assertThat(sentIndexes).isSorted();
    int lastIndex =
        sentIndexes.stream().filter(index -> index % CURSOR_PERIOD == 0).reduce(0, Math::max);
    assertThat(cursors.getOrDefault("last", 0L)).isEqualTo(lastIndex);
  }

  /** Repeats each keyed transaction that has committed, or that can commit now. */
  private static void checkKeys(
      TandemClient client, List<Submission> submissions, Map<Integer, List<Copy>> copiesByIndex)
      throws InterruptedException {
    Map<Submission, CompletableFuture<CommitResult>> repeats = new HashMap<>();
    for (Submission submission : submissions) {
      boolean mayFail =
          submission.streams.contains(COUNTER) || submission.streams.contains(DELETED);
      if (submission.isKeyed && (!mayFail || copiesByIndex.containsKey(submission.index))) {
        repeats.put(submission, client.commitWhenWritable(submission.createRepeat()));
      }
    }
    repeats.forEach(
        (submission, repeat) -> {
          CommitResult result = repeat.join();
          List<Copy> copies = copiesByIndex.getOrDefault(submission.index, List.of());
          assertThat(result.isDuplicate()).as("%s", submission).isEqualTo(!copies.isEmpty());
          checkResult(
              submission,
              copies,
              result.getTimestamp(),
              Arrays.stream(result.getOffsets()).boxed().toList());
        });
  }

  private static List<Copy> readCopies(TandemClient client, List<String> streams) {
    return client.readAll(streams, Position.earliest()).join().stream()
        .map(
            record ->
                new Copy(
                    Integer.parseInt(record.getText()),
                    record.getStream(),
                    record.getOffset(),
                    record.getTimestamp()))
        .toList();
  }

  private static void waitUntilHealthy(TandemClient client) throws InterruptedException {
    while (!JsonMapper.shared()
        .readTree(client.admin("status", "{}").join())
        .path("healthy")
        .asBoolean()) {
      Thread.sleep(100);
    }
  }

  private List<Submission> readSubmissions() throws IOException {
    JsonMapper mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    return Files.readAllLines(directory.resolve("transactions.jsonl")).stream()
        .map(line -> mapper.readValue(line, Submission.class))
        .toList();
  }

  private void startServers(int serverCount) throws IOException {
    DataArchives.confirmMove(directory, NODE_COUNT);
    for (int index = 0; index < NODE_COUNT; index++) {
      addresses.add(LoopbackAddresses.findFreeAddress());
    }
    for (int index = 0; index < serverCount; index++) {
      startServer(index);
    }
  }

  private void startServer(int index) throws IOException {
    ServerSettings settings =
        ServerSettings.createEmbedded(
            directory.resolve("node-" + index), addresses.get(index), addresses);
    servers.put(index, Server.start(settings, failures::add));
  }
}
