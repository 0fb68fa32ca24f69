package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Copies every disk to a new address, and starts the nodes of both clusters in a random order, with
 * power losses. Each cluster must form with the common records, and get none of the other's. For
 * the copy, this is a change of all addresses.
 */
final class ClusterCopy {
  private static final List<String> STREAMS =
      IntStream.range(0, 8).mapToObj(index -> "copied-" + index).toList();

  private ClusterCopy() {}

  static void runCopy(SimulatedCluster original, RandomGenerator random) {
    appendText(original, "common");
    boolean isCold = random.nextInt(4) > 0;
    original.getScheduler().trace(() -> "FAULT " + (isCold ? "cold" : "hot") + " cluster copy");
    if (isCold) {
      original.getNodes().forEach(SimulatedNode::kill);
    }
    SimulatedCluster copy = original.createCopy("copy");
    List<SimulatedNode> nodes = new ArrayList<>(original.getNodes());
    nodes.addAll(copy.getNodes());
    Collections.shuffle(nodes, random);
    long maxGapNanos = ((100 * MILLISECOND) << random.nextInt(8)) / nodes.size();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).start();
      original.getScheduler().runFor(random.nextLong(maxGapNanos));
      if (random.nextInt(3) == 0) {
        SimulatedNode node = nodes.get(random.nextInt(index + 1));
        node.powerOff();
        node.start();
      }
    }
    appendText(copy, "copy");
    appendText(original, "original");
    checkTexts(copy, List.of("common", "copy"));
    checkTexts(original, List.of("common", "original"));
    copy.getNodes().forEach(copy::retireNode);
  }

  private static void appendText(SimulatedCluster cluster, String text) {
    TandemClient client = cluster.addClient().client();
    Transaction.Builder transaction = Transaction.builder();
    STREAMS.forEach(stream -> transaction.append(stream, text));
    cluster.waitFor(client.commit(transaction.build()));
    client.close();
  }

  private static void checkTexts(SimulatedCluster cluster, List<String> expectedTexts) {
    cluster.waitUntilReplicated();
    TandemClient client = cluster.addClient().client();
    for (String stream : STREAMS) {
      List<String> texts =
          cluster.waitFor(client.readAll(List.of(stream), Position.earliest())).stream()
              .map(StreamRecord::getText)
              .toList();
      if (!texts.equals(expectedTexts)) {
        throw new AssertionError("%s has %s, expected %s".formatted(stream, texts, expectedTexts));
      }
    }
    client.close();
  }
}
