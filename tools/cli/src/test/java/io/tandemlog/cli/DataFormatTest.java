package io.tandemlog.cli;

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
import io.tandemlog.server.node.runtime.OfflineDisk;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.storage.DataFormat;
import io.tandemlog.storage.disk.DataDirectory;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories of earlier releases. In each, one set of streams is checkpointed, and
 * a second set, written before a kill, is only in the log. Never regenerate a released archive.
 */
class DataFormatTest {
  private static final String SECRET = "the-secret-of-this-test";
  private static final List<String> PREFIXES = List.of("checkpointed/", "logged/");
  private static final int EXCHANGE_COUNT = 40;
  private static final int TRIM_OFFSET = 15;
  private static final boolean IS_UPDATE = Boolean.getBoolean("tandem.golden.update");

  @TempDir Path directory;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private Path fixture;
  private Path secretFile;
  private String address;

  @BeforeEach
  void prepareNode() throws IOException {
    fixture = Files.createDirectory(directory.resolve("fixture"));
    secretFile = Files.writeString(directory.resolve("secret"), SECRET);
    address = LoopbackAddresses.findFreeAddress();
  }

  @AfterEach
  void checkNoFailure() {
    assertThat(failures).isEmpty();
  }

  static Stream<String> listArchives() {
    assertThat(DataFormat.READABLE_VERSIONS).as("the released formats").contains(1, 2, 4, 5, 8);
    return Stream.concat(
            Stream.of("release-0.1.0.zip"),
            DataFormat.READABLE_VERSIONS.stream().map(DataFormatTest::getArchiveName))
        .filter(name -> !(IS_UPDATE && name.equals(getArchiveName(DataFormat.VERSION))));
  }

  private static String getArchiveName(int version) {
    return "data-format-" + version + ".zip";
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void readsTheDataOfEveryReadableFormat(String archiveName) throws IOException {
    extractFixture(archiveName);
    checkFixture();
  }

  @Test
  void previousReleaseCanOpenItsDataUntilTheFormatLevelIsRaised() throws IOException {
    extractFixture(getArchiveName(8));
    Path dataDirectory = fixture.resolve("data");
    try (Server _ = startServer()) {
      runCommand("append new text");
    }
    assertThat(DataDirectory.readFormatVersion(dataDirectory)).isEqualTo(8);

    try (Server _ = startServer()) {
      runCommand("cluster upgrade");
    }
    assertThat(DataDirectory.readFormatVersion(dataDirectory)).isEqualTo(DataFormat.VERSION);
    checkFixture();
  }

  /**
   * Commit d79643ec wrote this archive. Its partitions' checkpoints lack a field of release 0.2.0.
   */
  @Test
  void refusesAnUnreleasedLayoutAndChangesNoFile() throws IOException {
    extractFixture("unreleased-format-5.zip");
    Map<Path, ByteBuffer> files = readFiles(fixture);

    assertThatThrownBy(() -> startServer().kill())
        .hasMessageContainingAll(
            "has format version 5 of a build before release 0.2.0",
            "format version " + DataFormat.VERSION);
    assertThat(readFiles(fixture)).isEqualTo(files);
  }

  /**
   * All three partitions of this archive have an age limit of 1 s for {@code listed/}. Two changes
   * timed out: only partition 0 exempts {@code listed/exempt/}, and only the others have that limit
   * for {@code unlisted/}. Each prefix has 12 streams of one record.
   */
  @Test
  void migratesExactlyTheRetentionRulesThatTheReleaseListed()
      throws IOException, InterruptedException {
    extractFixture("release-0.1.0-partial-retention.zip");
    try (Server _ = startServer();
        TandemClient client = connectClient(SECRET)) {
      assertThat(listRulePrefixes()).containsExactly("listed/", "listed/exempt/");
      while (countTrimmedStreams(client, "listed/") < 12) {
        Thread.sleep(200);
      }
      runCommand("retention set --prefix listed/ --off");
    }

    try (Server _ = startServer();
        TandemClient client = connectClient(SECRET)) {
      assertThat(listRulePrefixes()).containsExactly("listed/exempt/");
      assertThat(countTrimmedStreams(client, "listed/exempt/")).isZero();
      assertThat(countTrimmedStreams(client, "unlisted/")).isZero();
    }
  }

  /**
   * Release 0.1.0 wrote the stream "before", and then "during" and a retry horizon with a clock 50
   * years ahead. It refuses commits to that data.
   */
  @Test
  void commitsAndExpiresByAgeAfterAnEarlierReleaseStoredAFutureTime()
      throws IOException, InterruptedException {
    extractFixture("release-0.1.0-future-clock.zip");
    try (Server _ = startServer();
        TandemClient client = connectClient(SECRET)) {
      runCommand("retention set --max-age 1d --prefix before");
      runCommand("retention set --max-age 1s --prefix during");
      while (client.stat("during").join().firstOffset() == 0) {
        Thread.sleep(100);
      }

      assertThat(client.stat("before").join().firstOffset()).isZero();
      for (String stream : List.of("before", "during")) {
        Transaction repeat =
            Transaction.builder().append(stream, "text").idempotencyKey("key").build();
        assertThat(client.commit(repeat).join().isDuplicate()).isTrue();
      }
      for (int index = 0; index < 12; index++) {
        Transaction append = Transaction.builder().append("after-" + index, "text").build();
        assertThat(client.commit(append).join().getOffset(0)).isZero();
      }
    }
  }

  /** That format has no time of a cursor's change. */
  @Test
  void expiresIdleStreamsWithCursorsOfAnEarlierRelease() throws IOException, InterruptedException {
    extractFixture(getArchiveName(5));
    try (Server _ = startServer();
        TandemClient client = connectClient(SECRET)) {
      StreamState before = client.stat("checkpointed/sender").join();
      assertThat(before.cursors()).isNotEmpty();
      runCommand("retention set --max-idle 1s --prefix checkpointed/");
      while (!client.stat("checkpointed/sender").join().isUnused()) {
        Thread.sleep(100);
      }
      assertThat(client.stat("checkpointed/sender").join().nextOffset())
          .isEqualTo(before.nextOffset());
      assertThat(client.stat("logged/sender").join().cursors()).isNotEmpty();
    }
  }

  /** Release 0.1.0 lost node 2 after the first transaction, and the other two after the second. */
  @Test
  void firstStartAfterTheUpgradeWaitsForAllReplicas() throws IOException, InterruptedException {
    extractFixture("release-0.1.0-three-nodes.zip");
    DataArchives.confirmMove(fixture, 3);
    List<String> addresses = LoopbackAddresses.findFreeAddresses(3);
    address = addresses.getFirst();
    try (Server _ = startMember(0, addresses);
        Server _ = startMember(2, addresses);
        TandemClient client = TandemClient.builder().servers(address).build()) {
      while (!client
          .admin("status", "{}")
          .join()
          .contains("can prove that their disks are current")) {
        Thread.sleep(100);
      }
      try (Server _ = startMember(1, addresses)) {
        assertThat(client.readAll(List.of("a", "b"), Position.earliest()).join())
            .extracting(StreamRecord::getText)
            .containsExactlyInAnyOrder("first", "first", "second", "second");
      }
    }
  }

  @Test
  void copyOfAFormatWithoutDependenciesNeedsAConfirmation() throws IOException {
    extractFixture("release-0.1.0-three-nodes.zip");
    Path node = fixture.resolve("node-0");
    ThrowingCallable command = () -> OfflineDisk.setCluster(node, stored -> stored, false);

    assertThatThrownBy(command).hasMessageContaining("--accept-data-loss");
    assertThat(DataDirectory.readFormatVersion(node)).isEqualTo(2);

    DataArchives.confirmMove(fixture, 1);
    assertThat(DataDirectory.readFormatVersion(node)).isGreaterThan(5);
    assertThatThrownBy(command).hasMessageContaining("--accept-data-loss");
  }

  @Test
  void onlySurvivorIsRecoveredAtANewAddress() throws IOException {
    extractFixture("release-0.1.0-three-nodes.zip");
    DataArchives.confirmMove(fixture, 1);
    try (Server _ = startMember(0, List.of(address));
        TandemClient client = TandemClient.builder().servers(address).build()) {
      runCommand("partition recover --lost 2,3 --accept-data-loss");

      assertThat(client.readAll(List.of("a", "b"), Position.earliest()).join()).hasSize(4);
    }
  }

  /** With the property {@code tandem.golden.update}, it also saves the archive of a new format. */
  @Test
  void readsTheDataOfThisBuild() throws IOException {
    try (Server _ = startServer();
        TandemClient client = connectClient(SECRET)) {
      client.admin("init", "{\"partitions\":3,\"replicas\":1}").join();
      writeStreams(client, PREFIXES.getFirst());
    }
    try (Server server = startServer();
        TandemClient client = connectClient(SECRET)) {
      writeStreams(client, PREFIXES.getLast());
      server.kill();
    }
    assertThat(DataDirectory.readFormatVersion(fixture.resolve("data")))
        .isEqualTo(DataFormat.VERSION);
    Path archive = Path.of("src/test/resources", getArchiveName(DataFormat.VERSION));
    if (IS_UPDATE && Files.notExists(archive)) {
      DataArchives.createArchive(fixture, archive);
    }
    checkFixture();
  }

  private void extractFixture(String archiveName) throws IOException {
    DataArchives.extractArchive(Path.of("src/test/resources", archiveName), fixture);
  }

  private static Map<Path, ByteBuffer> readFiles(Path root) throws IOException {
    Map<Path, ByteBuffer> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return files;
  }

  private List<String> listRulePrefixes() {
    return runCommand("retention list --json").parseJson().findValuesAsString("prefix");
  }

  private static long countTrimmedStreams(TandemClient client, String prefix) {
    List<String> streams = IntStream.range(0, 12).mapToObj(index -> prefix + index).toList();
    return client.stat(streams).join().stream().filter(state -> state.firstOffset() > 0).count();
  }

  private void writeStreams(TandemClient client, String prefix) throws IOException {
    List<String> origins = new ArrayList<>();
    for (int index = 0; index < EXCHANGE_COUNT; index++) {
      CommitResult result = client.commit(createExchange(prefix, index)).join();
      origins.add(client.getClientId() + " " + result.getSequence() + " " + result.getTimestamp());
    }
    client.trim(prefix + "trimmed", TRIM_OFFSET).join();
    client.delete(prefix + "deleted").join();
    runCommand("retention set --max-age 36500d --prefix " + prefix);
    String token =
        runCommand("token create " + prefix.replace("/", "") + " --allow read:" + prefix).output();
    Files.createDirectory(fixture.resolve(prefix));
    Files.write(fixture.resolve(prefix + "origins"), origins);
    Files.writeString(fixture.resolve(prefix + "token"), token.strip());
  }

  private void checkFixture() throws IOException {
    try (Server _ = startServer()) {
      for (String prefix : PREFIXES) {
        List<String> origins = Files.readAllLines(fixture.resolve(prefix + "origins"));
        try (TandemClient client =
            connectClient(Files.readString(fixture.resolve(prefix + "token")))) {
          checkStates(client, prefix);
          checkRecords(client, prefix, origins);
          assertThatThrownBy(() -> client.stat("other").join())
              .extracting(error -> TandemException.unwrap(error).getCode())
              .isEqualTo(ErrorCode.PERMISSION_DENIED);
        }
        checkCommits(prefix, origins);
        assertThat(runCommand("retention list").output()).contains(prefix);
      }
      assertThat(runCommand("placement-keys --count 2").output()).hasLineCount(2);
    }
    assertThat(fixture.resolve("data/tandem.quarantined")).doesNotExist();
  }

  private static void checkStates(TandemClient client, String prefix) {
    List<String> streams =
        Stream.of("sender", "receiver", "trimmed", "deleted").map(prefix::concat).toList();
    assertThat(client.stat(streams).join())
        .containsExactly(
            new StreamState(0, EXCHANGE_COUNT, false, Map.of("sent", (long) EXCHANGE_COUNT)),
            new StreamState(0, EXCHANGE_COUNT, false, Map.of()),
            new StreamState(TRIM_OFFSET, EXCHANGE_COUNT, false, Map.of()),
            new StreamState(EXCHANGE_COUNT, EXCHANGE_COUNT, true, Map.of()));
  }

  private static void checkRecords(TandemClient client, String prefix, List<String> origins) {
    for (String name : List.of("sender", "receiver", "trimmed")) {
      int index = name.equals("trimmed") ? TRIM_OFFSET : 0;
      List<StreamRecord> records =
          client.readAll(List.of(prefix + name), Position.earliest()).join();
      assertThat(records).hasSize(EXCHANGE_COUNT - index);
      for (StreamRecord record : records) {
        assertThat(record.getOffset()).isEqualTo(index);
        assertThat(record.getSender()).isEqualTo(prefix + "sender");
        assertThat(record.getData()).isEqualTo(createData(prefix + name, index));
        assertThat(record.getHeaders()).isEqualTo(createHeaders(index));
        assertThat(record.getClientId() + " " + record.getSequence() + " " + record.getTimestamp())
            .isEqualTo(origins.get(index));
        index++;
      }
    }
  }

  /** A new client has seen no timestamp, so this machine's clock may be behind the archive's. */
  private void checkCommits(String prefix, List<String> origins) {
    for (int index : new int[] {0, EXCHANGE_COUNT - 1}) {
      try (TandemClient client = connectClient(SECRET)) {
        CommitResult result = client.commit(createExchange(prefix, index)).join();
        assertThat(result.isDuplicate()).isTrue();
        assertThat(result.getOffsets()).containsExactly(index, index, index, index);
        assertThat(origins.get(index)).endsWith(" " + result.getTimestamp());
      }
    }
    try (TandemClient client = connectClient(SECRET)) {
      Transaction append = Transaction.builder().append(prefix + "receiver", "new").build();
      assertThat(client.commit(append).join().getOffsets()).containsExactly(EXCHANGE_COUNT);
    }
  }

  private static Transaction createExchange(String prefix, int index) {
    Transaction.Builder builder = Transaction.builder().idempotencyKey("key-" + index);
    for (String name : List.of("sender", "receiver", "trimmed", "deleted")) {
      builder.append(prefix + name, createData(prefix + name, index), createHeaders(index));
    }
    return builder.setCursor(prefix + "sender", "sent", index + 1).build();
  }

  /** The algorithms of {@link Random} and {@link String#hashCode} are fixed by the JDK's API. */
  private static byte[] createData(String stream, int index) {
    byte[] data = new byte[index == 20 ? 5000 : 3 * index];
    new Random(stream.hashCode() * 100L + index).nextBytes(data);
    return data;
  }

  private static Map<String, String> createHeaders(int index) {
    return index % 2 == 0 ? Map.of() : Map.of("trace", "é-" + index);
  }

  private Server startServer() throws IOException {
    List<String> arguments =
        List.of(
            "--data-dir=" + fixture.resolve("data"),
            "--listen=" + address,
            "--secret-file=" + secretFile,
            "--loops=2",
            "--memory=128MiB",
            "--segment-size=1MiB",
            "--checkpoint-interval=1h",
            "--stop-timeout=2m",
            "--key-window=36500d");
    return Server.start(ParsedSettings.parseArguments(arguments), failures::add);
  }

  private Server startMember(int index, List<String> addresses) throws IOException {
    return Server.start(
        ServerSettings.createEmbedded(
            fixture.resolve("node-" + index), addresses.get(index), addresses),
        failures::add);
  }

  private TandemClient connectClient(String credential) {
    return TandemClient.builder().servers(address).token(credential).build();
  }

  private CommandResult runCommand(String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of("--servers=" + address, "--secret-file=" + secretFile));
    return CommandResult.runCommand(arguments.toArray(String[]::new)).assertExitCode(0);
  }
}
