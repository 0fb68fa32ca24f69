package io.tandemlog.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.cli.server.ParsedSettings;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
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
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Starts three nodes of a release that were killed with transactions in doubt. The script in {@code
 * testing/upgrade} wrote the archives; the property {@code tandem.killed.archive} names another.
 */
class KilledReleaseTest {
  private static final String COUNTER = "counter";
  private static final String DELETED = "deleted";
  private static final String CLOSED = "job/{7}";
  private static final String FEATURES_ARCHIVE = "src/test/resources/data-format-8-killed.zip";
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
            "src/test/resources/data-format-5-killed.zip",
            FEATURES_ARCHIVE);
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
    try (TandemClient client = connectClient()) {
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

  /** The script's option {@code --features} wrote this state during the load. */
  @Test
  void keepsSplitsClosedStreamsQuotasAndTokens() throws IOException, InterruptedException {
    DataArchives.extractArchive(Path.of(FEATURES_ARCHIVE), directory);
    String token = Files.readString(directory.resolve("token"));
    startServers(NODE_COUNT);
    try (TandemClient client = connectClient()) {
      waitUntilHealthy(client);
      assertThat(runCommand("status").findValues("hash_start")).hasSize(7);
      assertThat(runCommand("retention list").findValuesAsString("prefix")).containsExactly("job/");
      assertThat(runCommand("quota list").findValue("record_rate").asLong()).isEqualTo(5000);
      assertThat(runCommand("token list").findValues("expires_at_micros")).hasSize(1);
      assertFailure(
          client.commit(Transaction.builder().append(CLOSED, "third").build()),
          ErrorCode.STREAM_CLOSED);
    }
    try (TandemClient viewer = TandemClient.builder().servers(addresses).token(token).build()) {
      StreamState state = viewer.stat(CLOSED).join();
      assertThat(state.cursors()).isEmpty();
      assertThat(state.metadata()).isEqualTo(Map.of("status", "done"));
      assertThat(viewer.readAll(List.of(CLOSED), Position.earliest()).join())
          .map(StreamRecord::getText)
          .containsExactly("second".repeat(100));
      assertFailure(viewer.stat(COUNTER), ErrorCode.PERMISSION_DENIED);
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
    try (TandemClient client = connectClient()) {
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

  private JsonNode runCommand(String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of("--json", "--servers=" + addresses.getFirst(), getSecretOption()));
    return CommandResult.runCommand(arguments.toArray(String[]::new)).assertExitCode(0).parseJson();
  }

  private Path getSecretFile() {
    return directory.resolve("secret");
  }

  private String getSecretOption() {
    return "--secret-file=" + getSecretFile();
  }

  private TandemClient connectClient() throws IOException {
    var builder = TandemClient.builder().servers(addresses);
    if (Files.exists(getSecretFile())) {
      builder.token(Files.readString(getSecretFile()));
    }
    return builder.build();
  }

  private static void assertFailure(CompletableFuture<?> result, ErrorCode expectedCode) {
    assertThatThrownBy(result::join)
        .extracting(error -> TandemException.unwrap(error).getCode())
        .isEqualTo(expectedCode);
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
                    Integer.parseInt(record.getText().strip()),
                    record.getStream(),
                    record.getOffset(),
                    record.getTimestamp()))
        .toList();
  }

  /** A moved cluster suspends its tokens, and is not healthy until they are confirmed. */
  private void waitUntilHealthy(TandemClient client) throws InterruptedException {
    while (!JsonMapper.shared()
        .readTree(client.admin("status", "{}").join())
        .path("healthy")
        .asBoolean()) {
      if (Files.exists(getSecretFile())) {
        client.admin("token.confirm", "{\"all\":true}").join();
      }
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
    addresses.addAll(LoopbackAddresses.findFreeAddresses(NODE_COUNT));
    for (int index = 0; index < serverCount; index++) {
      startServer(index);
    }
  }

  private ServerSettings createSettingsWithSecret(int index) throws IOException {
    List<String> arguments =
        List.of(
            "--data-dir=" + directory.resolve("node-" + index),
            "--listen=" + addresses.get(index),
            "--join=" + String.join(",", addresses),
            "--loops=2",
            "--memory=128MiB",
            getSecretOption());
    return ParsedSettings.parseArguments(arguments);
  }

  private void startServer(int index) throws IOException {
    ServerSettings settings =
        Files.exists(getSecretFile())
            ? createSettingsWithSecret(index)
            : ServerSettings.createEmbedded(
                directory.resolve("node-" + index), addresses.get(index), addresses);
    servers.put(index, Server.start(settings, failures::add));
  }
}
