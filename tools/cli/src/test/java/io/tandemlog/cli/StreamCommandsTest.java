package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.PartitionMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.Resolver.class)
class StreamCommandsTest {
  private final SharedCluster cluster;

  StreamCommandsTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void readStartsAtEachKindOfPosition() {
    appendRecords("position", 4);
    assertThat(readOffsets("position")).containsExactly(0L, 1L, 2L, 3L);
    assertThat(readOffsets("position", "--from", "1", "--limit", "2")).containsExactly(1L, 2L);
    assertThat(readOffsets("position", "--from", "last:1")).containsExactly(3L);
    assertThat(readOffsets("position", "--from", "tail")).isEmpty();
    assertThat(readOffsets("position", "--limit", "0")).isEmpty();
    assertThat(readOffsets("never-written")).isEmpty();
  }

  @Test
  void emptyReadExplainsAWildcardAndAnOffsetPastTheTail() {
    appendRecords("notice/a", 2);
    assertThat(cluster.runSuccessfully("read", "notice/*").error()).contains("not a wildcard");
    assertThat(cluster.runSuccessfully("read", "--prefix", "notice/*").error())
        .contains("not a wildcard");
    assertThat(cluster.runSuccessfully("read", "notice/a", "--from", "3").error())
        .contains("past the tail, which is at 2", "time:3");
    assertThat(cluster.runSuccessfully("read", "notice/a", "--from", "2").error()).isEmpty();
  }

  @Test
  void transactionEndsAStream() {
    appendRecords("ending", 2);
    cluster
        .commitLines(
            ("{'close':['ending'],'trims':[{'stream':'ending','offset':1}],'metadata':[{'stream':'ending','set':{'k':'v'}}],"
                    + "'cursors':[{'stream':'ending','name':'c','expect':0,'remove':true}]}")
                .replace('\'', '"'))
        .assertExitCode(0);

    assertThat(cluster.runSuccessfully("stat", "ending", "--json").output())
        .contains("\"first_offset\":1", "\"closed\":true,\"metadata\":{\"k\":\"v\"}");
    assertThat(cluster.runSuccessfully("stat", "ending").output()).contains("closed", "k=v");
    CommandResult follow = cluster.runSuccessfully("follow", "ending");
    assertThat(follow.getLines()).hasSize(1);
    assertThat(follow.error()).contains("is closed");
    assertThat(cluster.runCommand("append", "ending", "x").assertExitCode(1).error())
        .contains("STREAM_CLOSED");
  }

  @Test
  void prefixIsReadByTimeAndRankedByLag() {
    cluster.runSuccessfully("append", "timed/a", "0", "timed/b", "1");
    String time =
        "time:"
            + cluster
                .runSuccessfully("append", "timed/b", "2")
                .parseJson()
                .get("timestamp")
                .asString();

    assertThat(cluster.runSuccessfully("read", "--prefix", "timed/", "--to", time).getLines())
        .containsExactly("timed/a\t0\t0", "timed/b\t0\t1");
    assertThat(readOffsets("timed/b", "--from", time)).containsExactly(1L);
    assertThat(readOffsets("timed/b", "--from", "time:-1d")).containsExactly(0L, 1L);
    assertThat(readOffsets("timed/b", "--to", "time:2020-01-08T10:00:00+01:00")).isEmpty();
    assertThat(
            cluster.runCommand("read", "timed/b", "--from", "time:10m").assertExitCode(2).error())
        .contains("-10m");
    assertThat(
            cluster
                .runSuccessfully("lag", "--prefix", "timed/", "--cursor", "c", "--json")
                .getLines())
        .containsExactly(
            "{\"stream\":\"timed/b\",\"next_offset\":2,\"cursor\":0,\"lag\":2,\"first_offset\":0}",
            "{\"stream\":\"timed/a\",\"next_offset\":1,\"cursor\":0,\"lag\":1,\"first_offset\":0}");
  }

  @Test
  void topListsTheBusiestStream() {
    List<String> arguments = new ArrayList<>(List.of("append"));
    IntStream.range(0, 500).forEach(_ -> arguments.addAll(List.of("top/busy", "x")));
    try (ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          load.scheduleWithFixedDelay(
              () -> cluster.runSuccessfully(arguments.toArray(String[]::new)),
              0,
              100,
              TimeUnit.MILLISECONDS);
      assertThat(cluster.runSuccessfully("top", "--json", "--limit", "100").getLines())
          .anyMatch(
              line ->
                  line.matches(
                      "\\{\"stream\":\"top/busy\",\"records_per_s\":[1-9].*\"leader\":[1-9]}"));
    }
    assertThat(cluster.runCommand("top", "--limit", "101").assertExitCode(2).error())
        .contains("1 to 100");
  }

  @Test
  void deleteOfAPrefixShowsItsStreamsAndAsksFirst() {
    cluster.runSuccessfully("append", "doomed/a", "0", "doomed/b", "1", "doomed", "2");
    String[] command = cluster.addServers("delete", "--prefix", "doomed/");

    for (String answer : List.of("", "\n", "no\n")) {
      assertThat(
              CommandResult.runWithInput(answer.getBytes(UTF_8), command).assertExitCode(1).error())
          .contains("2 streams with 2 records", "doomed/b", "--yes");
    }
    cluster.runCommand("delete", "--prefix", "", "--yes").assertExitCode(2);
    assertThat(cluster.runSuccessfully("streams", "doomed").getLines()).hasSize(3);
    CommandResult.runWithInput("y\r\n".getBytes(UTF_8), command).assertExitCode(0);
    assertThat(cluster.runSuccessfully("streams", "doomed").getLines()).containsExactly("doomed");
  }

  @Test
  void streamsFileAcceptsWindowsText(@TempDir Path directory) throws IOException {
    cluster.runSuccessfully("append", "file-é", "1", "file b", "2");
    Path file =
        Files.writeString(directory.resolve("names"), "\uFEFFfile-é\r\n\r\nfile b \r\nfile-é");
    assertThat(cluster.runSuccessfully("read", "--streams-file", file.toString()).getLines())
        .containsExactly("file-é\t0\t1", "file b\t0\t2");
  }

  @Test
  void streamsFileAcceptsEveryListedName() {
    List<String> names =
        List.of(" list", " list ", " list'\\", " list\\u202e", " list\u2028", " list\u202e'\\$1");
    names.forEach(name -> cluster.runSuccessfully("append", name, "x"));
    String listing = cluster.runSuccessfully("streams", " list").output();
    assertThat(listing).doesNotContain("\u2028", "\u202e");
    assertThat(
            CommandResult.runWithInput(
                    listing.getBytes(UTF_8),
                    cluster.addServers("read", "--streams-file", "-", "--json"))
                .assertExitCode(0)
                .parseJsonLines())
        .extracting(record -> record.get("stream").asString())
        .isEqualTo(names);
  }

  @Test
  void textOutputEscapesControlCharactersAndJsonKeepsThem() {
    String data = "\033]0;title\007\nforged\t0\t😀";
    cluster.runSuccessfully("append", "escape", data);
    assertThat(cluster.runSuccessfully("read", "escape").output())
        .isEqualTo("escape\t0\t\\x1b]0;title\\x07\\nforged\\t0\\t😀\n");
    assertThat(
            cluster.runSuccessfully("read", "escape", "--json").parseJson().get("data").asString())
        .isEqualTo(data);
  }

  @Test
  void followPrintsOldAndNewRecordsAndEndsWhenItsIdlePipeCloses() throws Exception {
    cluster.runSuccessfully("append", "followed", "old");
    Process process =
        CommandProcess.startCommand(cluster.addServers("follow", "followed", "followed-2"));
    try {
      try (BufferedReader output = process.inputReader(UTF_8)) {
        assertThat(output.readLine()).isEqualTo("followed\t0\told");
        cluster.runSuccessfully("append", "followed-2", "new");
        assertThat(output.readLine()).isEqualTo("followed-2\t0\tnew");
      }
      assertThat(process.waitFor()).isZero();
      assertThat(process.errorReader(UTF_8).lines()).containsExactly("tandem: following 2 streams");
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * The JVM waits 300 ms for a thread in native code, and the client's close 1 s for handlers that
   * no thread runs. Either would delay every exit, whereas a busy machine delays only some.
   */
  @Test
  void followExitsWithoutWaitingForATimeout() throws Exception {
    long limitMillis = 200;
    long shortestMillis = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 10 && shortestMillis > limitMillis; attempt++) {
      shortestMillis = Math.min(shortestMillis, measureFollowExitMillis("exiting-" + attempt));
    }
    assertThat(shortestMillis).isLessThanOrEqualTo(limitMillis);
  }

  /** Returns the time from the commit of the last expected record to the exit of the process. */
  private long measureFollowExitMillis(String stream) throws Exception {
    cluster.runSuccessfully("append", stream, "first");
    Process process =
        CommandProcess.startCommand(cluster.addServers("follow", stream, "--max-records=2"));
    try (BufferedReader output = process.inputReader(UTF_8);
        TandemClient client = TandemClient.connect(cluster.getLocalCluster().getAddress(0))) {
      assertThat(output.readLine()).endsWith("first");
      // The watcher of the pipe enters native code only once it has linked poll(2).
      Thread.sleep(1000);
      client.commit(Transaction.builder().append(stream, "last").build()).join();
      long startNanos = System.nanoTime();
      assertThat(process.waitFor()).isZero();
      long exitMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      assertThat(output.readLine()).endsWith("last");
      return exitMillis;
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void readEndsQuietlyOnAClosedPipe() throws Exception {
    cluster.runSuccessfully("append", "piped", "x".repeat(1 << 20));
    Process process = CommandProcess.startCommand(cluster.addServers("read", "piped"));
    try {
      process.getInputStream().close();
      assertThat(process.waitFor()).isZero();
      assertThat(process.errorReader(UTF_8).lines()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void trimmedOffsetIsAnErrorThatNamesTheFirstOffset() {
    appendRecords("trimmed", 5);
    JsonNode state = cluster.runSuccessfully("trim", "trimmed", "3", "--json").parseJson();

    assertThat(state.get("first_offset").asLong()).isEqualTo(3);
    assertThat(readOffsets("trimmed")).containsExactly(3L, 4L);
    assertThat(cluster.runSuccessfully("follow", "trimmed", "--max-records", "1").getLines())
        .containsExactly("trimmed\t3\t3");
    for (String command : List.of("read", "follow")) {
      assertThat(cluster.runCommand(command, "trimmed", "--from", "2").assertExitCode(1).error())
          .contains("the first offset is 3");
    }
    cluster.runCommand("trim", "trimmed", "6").assertExitCode(2);
  }

  @Test
  void deleteEndsFollowsAndRefusesAppends() {
    appendRecords("deleted", 2);
    cluster.runSuccessfully("delete", "deleted");

    assertThat(cluster.runSuccessfully("stat", "deleted", "unused").getLines())
        .containsExactly(
            "STREAM   FIRST  NEXT  STATE    CURSORS",
            "deleted  2      2     deleted",
            "unused   0      0     empty");
    assertThat(cluster.runSuccessfully("follow", "deleted").error()).contains("is deleted");
    assertThat(cluster.runCommand("append", "deleted", "x").assertExitCode(1).error())
        .contains("STREAM_DELETED");
  }

  @Test
  void deleteOfAnUnusedNameFailsAndLeavesItUsable() {
    assertThat(cluster.runCommand("delete", "mistyped").assertExitCode(1).error())
        .contains("STREAM_NOT_FOUND", "no such stream");
    appendRecords("mistyped", 1);
  }

  @Test
  void followOfAPrefixResumesAfterItsEarlierOutput(@TempDir Path directory) throws Exception {
    cluster.runSuccessfully("append", "job/a", "first", "jobs", "other");
    Path file = directory.resolve("records.jsonl");
    Files.writeString(
        file,
        cluster.runSuccessfully("follow", "--prefix=job/", "--max-records=1", "--json").output());
    cluster.runSuccessfully("append", "job/a", "second", "job/b", "third");

    assertThat(
            cluster
                .runSuccessfully("follow", "--prefix=job/", "--max-records=2", "--resume=" + file)
                .getLines())
        .containsExactlyInAnyOrder("job/a\t1\tsecond", "job/b\t0\tthird");
    cluster.runSuccessfully("trim", "job/a", "2");
    cluster.runSuccessfully("append", "job/a", "fourth");
    assertThat(
            cluster
                .runSuccessfully("follow", "--prefix=job/", "--max-records=2", "--resume=" + file)
                .error())
        .contains("skipping records", "job/a");
    Files.writeString(file, "{\"stream\":\"job/a\"}");
    assertThat(
            cluster
                .runCommand("follow", "--prefix=job/", "--resume=" + file)
                .assertExitCode(2)
                .error())
        .contains("record 1", "next_position");
    cluster.runCommand("follow", "--prefix=job/", "job/a").assertExitCode(2);
  }

  @Test
  void followResumesAfterARecordWithALongHeaderName(@TempDir Path directory) throws Exception {
    String line =
        "{'appends':[{'stream':'long-header/a','data':'first','headers':{'%s':'x'}}]}"
            .formatted("h".repeat(60_000))
            .replace('\'', '"');
    Path file = Files.writeString(directory.resolve("records.jsonl"), line);
    cluster.runSuccessfully("commit", file.toString());
    Files.writeString(
        file,
        cluster
            .runSuccessfully("follow", "--prefix=long-header/", "--max-records=1", "--json")
            .output());
    cluster.runSuccessfully("append", "long-header/a", "second");

    assertThat(
            cluster
                .runSuccessfully(
                    "follow", "--prefix=long-header/", "--max-records=1", "--resume=" + file)
                .getLines())
        .containsExactly("long-header/a\t1\tsecond");
  }

  @Test
  void followResumesOnlyInTheHistoryThatItPrinted() {
    appendRecords("resumed", 2);
    String notices = cluster.runSuccessfully("follow", "resumed", "--max-records=1").error();
    String history = notices.substring(notices.indexOf('@') + 1).strip();
    assertThat(
            cluster
                .runSuccessfully("follow", "resumed", "--max-records=1", "--from=1@" + history)
                .output())
        .startsWith("resumed\t1\t");
    assertThat(
            cluster
                .runCommand("follow", "resumed", "--max-records=1", "--from=1@" + "01".repeat(9))
                .assertExitCode(1)
                .error())
        .contains("HISTORY_CHANGED");
  }

  @Test
  void followThatMissesRecordsOfADeletedStreamFails() {
    appendRecords("missed", 2);
    cluster.runSuccessfully("delete", "missed");
    assertThat(cluster.runCommand("follow", "missed", "--from", "1").assertExitCode(1).error())
        .contains("OFFSET_TRIMMED", "was deleted");
  }

  @Test
  void streamsListsAllPagesInOrder() {
    List<String> names =
        IntStream.range(10_000, 20_100).mapToObj(index -> "page-" + index).toList();
    String[] lines = new String[names.size() / 100];
    Arrays.setAll(
        lines,
        index ->
            names.subList(index * 100, index * 100 + 100).stream()
                .map(name -> "{'stream':'" + name + "','data':''}")
                .collect(Collectors.joining(",", "{'appends':[", "]}")));
    cluster.commitLines(lines).assertExitCode(0);

    assertThat(cluster.runSuccessfully("streams", "page-").getLines()).isEqualTo(names);
    assertThat(
            cluster
                .runSuccessfully(
                    "streams", "page-", "--after", "page-10000", "--limit", "1", "--json")
                .output())
        .isEqualTo("{\"stream\":\"page-10001\",\"first_offset\":0,\"next_offset\":1}\n");
  }

  @Test
  void explainNamesThePartition() {
    appendRecords("explained", 1);
    int partition = PartitionMap.createUniform(6).getPartitionId("explained".getBytes(UTF_8));
    assertThat(
            cluster
                .runSuccessfully("explain", "explained", "--json")
                .parseJson()
                .get("partition")
                .asInt())
        .isEqualTo(partition);
    assertThat(cluster.runSuccessfully("explain", "explained").getLines())
        .contains("partition: " + partition);
  }

  @Test
  void retentionTrimsOnlyItsPrefix() throws InterruptedException {
    appendRecords("permanent", 2);
    appendRecords("expiring-1", 2);
    cluster.runSuccessfully("retention", "set", "--prefix", "expiring-", "--max-age", "1s");
    assertThat(cluster.runSuccessfully("retention", "list").output())
        .contains("\"expiring-\"  1 s");
    while (cluster
            .runSuccessfully("stat", "expiring-1", "--json")
            .parseJson()
            .get("first_offset")
            .asLong()
        < 2) {
      Thread.sleep(200);
    }
    cluster.runSuccessfully("retention", "set", "--prefix", "expiring-", "--off");
    assertThat(readOffsets("permanent")).containsExactly(0L, 1L);
  }

  private void appendRecords(String stream, int recordCount) {
    List<String> arguments = new ArrayList<>(List.of("append"));
    for (int index = 0; index < recordCount; index++) {
      arguments.addAll(List.of(stream, Integer.toString(index)));
    }
    cluster.runSuccessfully(arguments.toArray(String[]::new));
  }

  private List<Long> readOffsets(String... arguments) {
    String[] command =
        Stream.concat(Stream.of("read", "--json"), Stream.of(arguments)).toArray(String[]::new);
    return cluster.runSuccessfully(command).parseJsonLines().stream()
        .map(record -> record.get("offset").asLong())
        .toList();
  }
}
