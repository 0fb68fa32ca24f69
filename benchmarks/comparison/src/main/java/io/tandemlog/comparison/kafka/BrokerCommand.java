package io.tandemlog.comparison.kafka;

import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one broker of a cluster on several machines. */
@Command(
    name = "broker",
    description =
        "Run one Kafka broker, without authentication, until interrupted. Its data is then deleted.")
public final class BrokerCommand implements Callable<Integer> {
  @Option(
      names = "--servers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All brokers. The first three also use PORT + 100.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--index",
      required = true,
      description = "This broker's index in --servers, from 0.")
  private int index;

  @Mixin private final BrokerOptions brokerOptions = new BrokerOptions();
  @Mixin private final ServerProcesses processes = new ServerProcesses();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (processes) {
      return brokerOptions.startBroker(processes, addresses, index, 1).waitFor();
    }
  }
}
