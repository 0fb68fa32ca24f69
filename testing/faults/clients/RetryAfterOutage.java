import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Commits transactions, and the same objects again after a line of input. Prints how many failed
 * each time. Arguments: SERVERS STREAM HEALTHY_STREAM TRANSACTION_COUNT IS_KEYED.
 */
public class RetryAfterOutage {
  public static void main(String[] arguments) throws Exception {
    TandemClient client = TandemClient.connect(arguments[0]);
    List<Transaction> transactions = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      Transaction.Builder builder = Transaction.builder().append(arguments[1], new byte[100_000]);
      if (Boolean.parseBoolean(arguments[4])) {
        builder.idempotencyKey("key-" + index);
      }
      transactions.add(builder.build());
    }
    var futures = transactions.stream().map(client::commit).toList();
    System.out.println("submitted");
    while (System.in.available() == 0) {
      client.commit(Transaction.builder().append(arguments[2], "x").build()).join();
      Thread.sleep(100);
    }
    System.out.println(countFailures(futures));
    System.out.println(countFailures(transactions.stream().map(client::commit).toList()));
    System.exit(0);
  }

  private static long countFailures(List<? extends CompletableFuture<?>> futures) {
    return futures.stream()
        .filter(future -> future.handle((result, error) -> error != null).join())
        .count();
  }
}
