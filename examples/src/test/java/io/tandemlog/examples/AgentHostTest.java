package io.tandemlog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example as real processes against a real cluster. */
@Timeout(180)
class AgentHostTest {
  private static final int AGENT_COUNT = 8;
  private static final int INPUTS_PER_ROUND = 40;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static TandemClient client;

  private final List<Process> hosts = new ArrayList<>();
  private List<String> inboxes;
  private String inboxPrefix;
  private String requester;
  private int inputsPerAgent;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new LocalCluster(new LocalClusterOptions(directory, 3).partitionCount(6));
    cluster.start();
    client = TandemClient.builder().servers(cluster.getAddresses()).connect();
  }

  @AfterAll
  static void stopCluster() {
    if (client != null) {
      client.close();
    }
    cluster.close();
  }

  @AfterEach
  void killHosts() {
    hosts.forEach(Process::destroyForcibly);
  }

  @Test
  void repliesOnceToEveryInputWhenHostsAreKilled() throws Exception {
    nameStreams("killed");
    for (int round = 0; round < 2; round++) {
      Process host = startHost();
      sendInputsAndAwaitFirstReply();
      host.destroyForcibly().waitFor();
    }
    startHost();
    assertOneReplyPerInput();
  }

  @Test
  void fencesAPausedHostThatResumes() throws Exception {
    nameStreams("paused");
    Process predecessor = startHost();
    sendInputsAndAwaitFirstReply();
    sendSignal("STOP", predecessor);
    startHost();
    sendInputsAndAwaitFirstReply();
    assertOneReplyPerInput();
    sendSignal("CONT", predecessor);

    sendInputsAndAwaitFirstReply();
    assertOneReplyPerInput();
    assertThat(predecessor.isAlive()).isTrue();
  }

  private void nameStreams(String prefix) {
    requester = prefix + "-requester";
    inboxPrefix = prefix + "-agent-";
    inboxes = IntStream.range(0, AGENT_COUNT).mapToObj(i -> inboxPrefix + i).toList();
  }

  private Process startHost() throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(AgentHost.class.getName(), cluster.getAddress(0), inboxPrefix));
    Path errorLog = Files.createTempFile(directory, "host", ".log");
    Process host = new ProcessBuilder(command).redirectError(errorLog.toFile()).start();
    hosts.add(host);
    BufferedReader output = host.inputReader();
    assertThat(output.readLine())
        .as(Files.readString(errorLog))
        .isEqualTo("serving " + inboxPrefix);
    return host;
  }

  private static void sendSignal(String signal, Process process) throws Exception {
    String command = "kill -" + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Returns while the host is working through the new inputs. */
  private void sendInputsAndAwaitFirstReply() {
    long replyCount = client.stat(requester).join().nextOffset();
    Transaction.Builder inputs = Transaction.builder().sender(requester);
    for (int i = 0; i < INPUTS_PER_ROUND; i++, inputsPerAgent++) {
      inboxes.forEach(inbox -> inputs.append(inbox, "input " + inputsPerAgent));
    }
    client.commit(inputs.build()).join();
    awaitReply(replyCount);
  }

  private void awaitReply(long offset) {
    try (RecordIterator replies =
        client.createIterator(requester, FollowOptions.from(Position.offset(offset)))) {
      assertThat(replies.next().getOffset()).isEqualTo(offset);
    }
  }

  private void assertOneReplyPerInput() {
    awaitReply((long) AGENT_COUNT * inputsPerAgent - 1);
    List<StreamRecord> replies = client.readAll(List.of(requester), Position.earliest()).join();
    List<String> expected =
        IntStream.range(0, inputsPerAgent).mapToObj(i -> i + ": INPUT " + i).toList();
    for (String inbox : inboxes) {
      assertThat(replies)
          .filteredOn(reply -> reply.getSender().equals(inbox))
          .map(reply -> reply.getHeaders().get("in-reply-to") + ": " + reply.getText())
          .isEqualTo(expected);
      assertThat(client.stat(inbox).join().cursors()).containsEntry("hosts", (long) inputsPerAgent);
    }
  }
}
