import io.tandemlog.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Slowly creates streams with one record and many cursors each, and then uses all of them at once.
 *
 * <p>Usage: Cursors.java set|set-slowly|wide|follow STREAM_COUNT CURSOR_COUNT CURSOR_NAME_BYTES
 */
public class Cursors {
  public static void main(String[] arguments) throws Exception {
    List<String> streams =
        IntStream.range(0, Integer.parseInt(arguments[1])).mapToObj(i -> "topic-" + i).toList();
    List<String> cursors =
        IntStream.range(0, Integer.parseInt(arguments[2]))
            .mapToObj(("%0" + arguments[3] + "d")::formatted)
            .toList();
    TandemClient client =
        TandemClient.builder()
            .servers(List.of(System.getenv("TANDEM_SERVERS").split(",")))
            .connect();
    Semaphore permits = new Semaphore(8);
    for (String stream : streams) {
      var builder = Transaction.builder().append(stream, new byte[100]);
      cursors.forEach(cursor -> builder.setCursor(stream, cursor, 1000));
      permits.acquire();
      client.commit(builder.build()).thenRun(permits::release);
    }
    permits.acquire(8);
    Thread.sleep(3000);
    System.out.println("started");
    AtomicInteger successCount = new AtomicInteger();
    List<CompletableFuture<?>> results = new ArrayList<>();
    switch (arguments[0]) {
      case "set", "set-slowly" -> {
        for (String stream : streams) {
          results.add(
              client
                  .commit(
                      Transaction.builder()
                          .sender(stream)
                          .setCursor(stream, cursors.getFirst(), 1001)
                          .build())
                  .thenRun(successCount::incrementAndGet));
          if (arguments[0].equals("set-slowly") && results.size() > 8)
            results.get(results.size() - 9).join();
        }
      }
      case "wide" -> {
        var builder = Transaction.builder().sender(streams.getFirst());
        streams.stream()
            .limit(1024)
            .forEach(stream -> builder.setCursor(stream, cursors.getFirst(), 1001));
        results.add(client.commit(builder.build()).thenRun(successCount::incrementAndGet));
      }
      default -> {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        results.add(completion);
        client
            .createFollowSet(
                _ -> {
                  if (successCount.incrementAndGet() == streams.size()) completion.complete(null);
                })
            .add(streams, FollowOptions.from(Position.offset(0)));
      }
    }
    CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .orTimeout(40, TimeUnit.SECONDS)
        .exceptionally(_ -> null)
        .join();
    System.out.println("finished succeeded=" + successCount);
    System.exit(0);
  }
}
