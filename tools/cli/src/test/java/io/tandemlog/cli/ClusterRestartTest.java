package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** What must be the same after every node of a real cluster was killed. */
@Timeout(300)
@ExtendWith(SharedCluster.Resolver.class)
class ClusterRestartTest {
  private static final int LINE_COUNT = 3000;
  private static final int SENDER_COUNT = 3;
  private static final int RECEIVER_COUNT = 5;
  private static final int TRIM_OFFSET = 100;

  private final SharedCluster cluster;

  ClusterRestartTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void killedClientThatRunsAgainWithTheSameKeysLeavesOneCopy() throws Exception {
    String[] lines =
        IntStream.range(0, LINE_COUNT)
            .mapToObj(ClusterRestartTest::createLine)
            .toArray(String[]::new);
    killCommitAtItsFirstResult(Arrays.copyOf(lines, LINE_COUNT / 2));

    List<JsonNode> results = cluster.commitLines(lines).assertExitCode(0).parseCommitResults();
    assertThat(results).map(result -> result.get("duplicate").asBoolean()).contains(true, false);
    assertStoredRecords(results, 0);

    for (int sender = 0; sender < SENDER_COUNT; sender++) {
      cluster.runSuccessfully("trim", getSender(sender), Integer.toString(TRIM_OFFSET));
    }
    restartAllNodes();
    List<JsonNode> repeatedResults =
        cluster.commitLines(lines).assertExitCode(0).parseCommitResults();
    assertThat(repeatedResults).allMatch(result -> result.get("duplicate").asBoolean());
    assertStoredRecords(repeatedResults, TRIM_OFFSET);
  }

  /** The second transaction is the largest log entry: every limit at once, in one partition. */
  @Test
  void transactionsAtSeveralLimitsAtOnceSurviveARestart() throws Exception {
    List<String> wideStreams =
        IntStream.range(0, Limits.MAX_TRANSACTION_STREAMS)
            .mapToObj(index -> padName("limits-" + index))
            .toList();
    byte[] wideData = createData(Limits.MAX_TRANSACTION_BYTES / wideStreams.size());
    Transaction.Builder wide = Transaction.builder();
    wideStreams.forEach(stream -> wide.append(stream, wideData));

    String deepStream = padName("limits-deep");
    byte[] deepData = createData(Limits.MAX_TRANSACTION_BYTES / Limits.MAX_TRANSACTION_RECORDS);
    Transaction.Builder deep = Transaction.builder().idempotencyKey(padName("key"));
    IntStream.range(0, Limits.MAX_TRANSACTION_RECORDS)
        .forEach(_ -> deep.append(deepStream, deepData));
    IntStream.range(0, Limits.MAX_TRANSACTION_CURSORS)
        .forEach(index -> deep.setCursor(deepStream, padName("c" + index), index));

    byte[] largestData = createData(Limits.MAX_RECORD_DATA_BYTES);
    try (TandemClient client = connectClient()) {
      client.commit(wide.build()).join();
      client.commit(deep.build()).join();
      client.commit(Transaction.builder().append("limits-record", largestData).build()).join();
      restartAllNodes();

      assertData(client, wideStreams, wideStreams.size(), wideData);
      assertData(client, List.of(deepStream), Limits.MAX_TRANSACTION_RECORDS, deepData);
      assertData(client, List.of("limits-record"), 1, largestData);
      assertThat(client.stat(deepStream).join().cursors()).hasSize(Limits.MAX_TRANSACTION_CURSORS);
    }
  }

  private void killCommitAtItsFirstResult(String[] lines) throws IOException, InterruptedException {
    Process process = CommandProcess.startCommand(cluster.addServers("commit"));
    // The input stays open, so the command cannot end by itself.
    Thread writer = Thread.ofPlatform().start(() -> writeLines(process.getOutputStream(), lines));
    try {
      BufferedReader output = process.inputReader(UTF_8);
      assertThat(output.readLine()).contains("committed");
    } finally {
      process.toHandle().destroyForcibly();
      process.waitFor();
      writer.join();
    }
  }

  private static void writeLines(OutputStream input, String[] lines) {
    try {
      input.write((String.join("\n", lines).replace('\'', '"') + "\n").getBytes(UTF_8));
      input.flush();
    } catch (IOException e) {
      // The process was killed before it had read everything.
    }
  }

  /** Checks that the streams hold each line's records at the reported offsets, and nothing else. */
  private void assertStoredRecords(List<JsonNode> results, int firstSenderOffset) {
    Set<String> expected = new TreeSet<>();
    Set<String> streams = new TreeSet<>();
    for (int index = 0; index < LINE_COUNT; index++) {
      JsonNode offsets = results.get(index).get("offsets");
      if (offsets.get(0).asLong() >= firstSenderOffset) {
        expected.add(getSender(index) + " " + offsets.get(0) + " " + index);
      }
      expected.add(getReceiver(index) + " " + offsets.get(1) + " " + index);
      streams.addAll(List.of(getSender(index), getReceiver(index)));
    }
    try (TandemClient client = connectClient()) {
      assertThat(
              client.readAll(List.copyOf(streams), Position.earliest()).join().stream()
                  .map(
                      record ->
                          record.getStream() + " " + record.getOffset() + " " + record.getText())
                  .sorted()
                  .toList())
          .isEqualTo(List.copyOf(expected));
    }
  }

  private static void assertData(
      TandemClient client, List<String> streams, int recordCount, byte[] data) {
    assertThat(client.readAll(streams, Position.earliest()).join())
        .hasSize(recordCount)
        .allMatch(record -> Arrays.equals(record.getData(), data));
  }

  private void restartAllNodes() throws IOException, InterruptedException {
    LocalCluster nodes = cluster.getLocalCluster();
    for (int index = 0; index < nodes.getNodeCount(); index++) {
      nodes.killNode(index);
    }
    nodes.start();
  }

  private TandemClient connectClient() {
    return TandemClient.builder().servers(cluster.getLocalCluster().getAddresses()).connect();
  }

  private static String createLine(int index) {
    return "{'appends':[{'stream':'%s','data':'%d'},{'stream':'%s','data':'%d'}],'idempotency_key':'k%d'}"
        .formatted(getSender(index), index, getReceiver(index), index, index);
  }

  private static String getSender(int lineIndex) {
    return "rerun-sender-" + lineIndex % SENDER_COUNT;
  }

  private static String getReceiver(int lineIndex) {
    return "rerun-receiver-" + lineIndex % RECEIVER_COUNT;
  }

  private static String padName(String name) {
    return name + "-".repeat(Limits.MAX_NAME_BYTES - name.length());
  }

  private static byte[] createData(int length) {
    byte[] data = new byte[length];
    new Random(length).nextBytes(data);
    return data;
  }
}
