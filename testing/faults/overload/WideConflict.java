import io.tandemlog.client.*;
import java.time.Duration;
import java.util.*;

/**
 * One client keeps checking a cursor in each stream. Another sets all of them in one transaction,
 * four times, and prints the milliseconds or the error of each.
 *
 * <p>Usage: WideConflict.java STREAM_COUNT
 */
public class WideConflict {
  static void checkRepeatedly(TandemClient client, String stream, String sender) {
    client
        .commit(Transaction.builder().append(sender, "x").expectCursor(stream, "c", 0).build())
        .thenRun(() -> checkRepeatedly(client, stream, sender));
  }

  public static void main(String[] arguments) throws Exception {
    String[] servers = System.getenv("TANDEM_SERVERS").split(",");
    TandemClient checker = TandemClient.connect(servers[0]);
    TandemClient setter = TandemClient.connect(servers[1]);
    List<String> streams = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
      streams.add("topic-" + i);
      checkRepeatedly(checker, "topic-" + i, "first-" + i);
      checkRepeatedly(checker, "topic-" + i, "second-" + i);
    }
    Thread.sleep(2000);
    for (int round = 0; round < 4; round++) {
      var builder = Transaction.builder().append("setter", "x");
      streams.forEach(stream -> builder.setCursor(stream, "c", 0));
      long startNanos = System.nanoTime();
      System.out.println(
          setter
              .commit(builder.build(), Duration.ofSeconds(15))
              .thenApply(_ -> (System.nanoTime() - startNanos) / 1_000_000 + "")
              .exceptionally(error -> TandemException.unwrap(error).getCode().name())
              .join());
    }
    System.exit(0);
  }
}
