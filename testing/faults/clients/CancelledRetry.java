import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets keyed transactions time out, and prints their error codes. After a line of input, commits a
 * later one and prints its error code. It then commits all again, and prints how many are not at
 * the offsets of their submission order. Arguments: SERVERS STREAM HEALTHY_STREAM CANCELS_RETRY.
 */
public class CancelledRetry {
  public static void main(String[] arguments) throws Exception {
    TandemClient client = TandemClient.connect(arguments[0]);
    List<Transaction> transactions = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      Transaction.Builder builder = Transaction.builder().append(arguments[1], new byte[100_000]);
      transactions.add(builder.idempotencyKey("key-" + index).build());
    }
    var futures =
        transactions.stream()
            .map(transaction -> client.commit(transaction, Duration.ofSeconds(2)))
            .toList();
    var codes =
        futures.stream()
            .map(future -> future.handle((result, error) -> TandemException.unwrap(error)).join())
            .map(TandemException::getCode)
            .distinct()
            .toList();
    if (Boolean.parseBoolean(arguments[3])) {
      transactions.forEach(transaction -> client.commit(transaction).cancel(false));
    }
    System.out.println(codes);
    while (System.in.available() == 0) {
      client.commit(Transaction.builder().append(arguments[2], "x").build()).join();
      Thread.sleep(100);
    }
    Transaction last = Transaction.builder().append(arguments[1], "last").build();
    System.out.println(
        client
            .commit(last)
            .handle(
                (result, error) -> error == null ? null : TandemException.unwrap(error).getCode())
            .join());
    transactions.add(last);
    int misplacedCount = 0;
    for (int index = 0; index < transactions.size(); index++) {
      misplacedCount += client.commit(transactions.get(index)).join().getOffset(0) == index ? 0 : 1;
    }
    System.out.println(misplacedCount);
    System.exit(0);
  }
}
