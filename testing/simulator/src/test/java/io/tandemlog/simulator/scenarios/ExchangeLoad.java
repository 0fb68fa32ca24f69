package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** One client's exchanges between random streams, at a fixed rate whatever their latency is. */
final class ExchangeLoad {
  private final Scenario scenario;
  private final TandemClient client;
  private final List<String> senders;
  private final List<String> receivers;
  private final Random random = new Random(1);
  private final List<Exchange> exchanges = new ArrayList<>();
  private String data = ".".repeat(1000);
  private long intervalNanos;

  private static final class Exchange {
    long startNanos;
    long endNanos = Long.MAX_VALUE;
  }

  ExchangeLoad(
      Scenario scenario, TandemClient client, List<String> senders, List<String> receivers) {
    this.scenario = scenario;
    this.client = client;
    this.senders = senders;
    this.receivers = receivers;
  }

  /** Returns {@code count} streams for each of {@code leaders}. */
  static List<String> findStreams(
      Scenario scenario, String prefix, int count, SimulatedNode... leaders) {
    return IntStream.range(0, count * leaders.length)
        .mapToObj(index -> scenario.findStream(leaders[index % leaders.length], prefix + index))
        .toList();
  }

  ExchangeLoad setResultBytes(int byteCount) {
    data = ".".repeat(byteCount);
    return this;
  }

  /** A rate of 0 ends the load. */
  ExchangeLoad setRate(int exchangesPerSecond) {
    boolean isRunning = intervalNanos > 0;
    intervalNanos = exchangesPerSecond == 0 ? 0 : SECOND / exchangesPerSecond;
    if (!isRunning) {
      submitExchange();
    }
    return this;
  }

  /** Returns a percentile of the exchanges that began in an interval. Unfinished ones count. */
  long getLatencyMillis(long startNanos, long endNanos, int percentile) {
    long[] latencies =
        exchanges.stream()
            .filter(each -> each.startNanos >= startNanos && each.startNanos < endNanos)
            .mapToLong(each -> Math.min(each.endNanos, scenario.getNanos()) - each.startNanos)
            .sorted()
            .toArray();
    return latencies[(latencies.length - 1) * percentile / 100] / MILLISECOND;
  }

  long countCommitsSince(long startNanos) {
    return exchanges.stream()
        .filter(each -> each.endNanos >= startNanos && each.endNanos != Long.MAX_VALUE)
        .count();
  }

  long getCount(Counter counter) {
    return client.getStatistics().getCount(counter);
  }

  /** Ends the load, and waits until every exchange has committed. */
  void drainExchanges() {
    setRate(0);
    scenario.cluster.waitUntil("all exchanges", () -> countCommitsSince(0) == exchanges.size());
  }

  private void submitExchange() {
    if (intervalNanos == 0) {
      return;
    }
    Exchange exchange = new Exchange();
    exchange.startNanos = scenario.getNanos();
    exchanges.add(exchange);
    Transaction transaction =
        appendToAll("receipt", senders.get(random.nextInt(senders.size())))
            .append(receivers.get(random.nextInt(receivers.size())), data)
            .build();
    var _ = client.commit(transaction).thenRun(() -> exchange.endNanos = scenario.getNanos());
    scenario.cluster.getScheduler().schedule(intervalNanos, this::submitExchange);
  }
}
