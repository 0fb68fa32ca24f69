import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamLag;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs one operation for bin/time-interfaces, which describes the arguments and the output. */
final class RunOperation {
  public static void main(String[] arguments) throws InterruptedException {
    List<String> lines = new BufferedReader(new InputStreamReader(System.in)).lines().toList();
    Duration timeout = Duration.ofMinutes(2);
    try (TandemClient client =
        TandemClient.builder().servers(arguments[0]).commitTimeout(timeout).connect()) {
      long startNanos = System.nanoTime();
      Position start = Position.parse(arguments[3]);
      long count =
          runOperation(
              client, arguments[1], arguments[2], start, Long.parseLong(arguments[4]), lines);
      System.out.println(count + " " + (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static long runOperation(
      TandemClient client,
      String operation,
      String prefix,
      Position start,
      long expectedCount,
      List<String> lines)
      throws InterruptedException {
    AtomicLong count = new AtomicLong();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Consumer<StreamRecord> counter =
        record -> {
          if (record.getData().length > 0 && count.incrementAndGet() == expectedCount) {
            completion.complete(null);
          }
        };
    switch (operation) {
      case "commit", "close" -> count.set(commitLines(client, lines, operation.equals("close")));
      case "read" -> client.read(lines, start, Long.MAX_VALUE, counter).join();
      case "read-prefix" ->
          client.readPrefix(prefix, start, Position.tail(), Long.MAX_VALUE, counter).join();
      case "follow" -> {
        client.createFollowSet(counter::accept).add(lines, FollowOptions.from(start));
        completion.join();
      }
      case "follow-prefix" -> {
        client.followPrefix(prefix, FollowOptions.from(start), counter::accept);
        completion.join();
      }
      case "lag" -> {
        List<StreamLag> lags = client.listLags(prefix, "c", 1000).join();
        count.set(lags.stream().mapToLong(StreamLag::lag).sum());
      }
      case "delete-prefix" -> count.set(client.deletePrefix(prefix).join());
      default -> throw new IllegalArgumentException("unknown operation " + operation);
    }
    return count.get();
  }

  private static int commitLines(TandemClient client, List<String> lines, boolean isClose)
      throws InterruptedException {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (String line : lines) {
      String[] fields = line.split(" ");
      Transaction.Builder builder = Transaction.builder();
      if (isClose) {
        List.of(fields).forEach(builder::close);
      } else {
        builder.append(fields[0], fields[1]);
      }
      results.add(client.commitWhenWritable(builder.build()));
    }
    results.forEach(CompletableFuture::join);
    return results.size();
  }
}
