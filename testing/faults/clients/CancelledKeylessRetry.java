import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.time.Duration;

/**
 * After a line of input, lets a transaction without a key time out, and prints its error code and
 * isOutcomeKnown. After another, commits a later one and prints its error code. It then commits
 * both again, and prints their offsets. Arguments: SERVERS STREAM CANCELS_RETRY.
 */
public class CancelledKeylessRetry {
  public static void main(String[] arguments) throws Exception {
    TandemClient client = TandemClient.connect(arguments[0]);
    client.whenConnected().join();
    System.out.println("connected");
    System.in.read();
    Transaction first = Transaction.builder().append(arguments[1], "first").build();
    TandemException timeout =
        client
            .commit(first, Duration.ofMillis(200))
            .handle((result, error) -> TandemException.unwrap(error))
            .join();
    if (Boolean.parseBoolean(arguments[2])) {
      client.commit(first, Duration.ofSeconds(12)).cancel(false);
    }
    System.out.println(timeout.getCode() + " " + timeout.isOutcomeKnown());
    System.in.read();
    Transaction second = Transaction.builder().append(arguments[1], "second").build();
    System.out.println(
        client
            .commit(second)
            .handle(
                (result, error) -> error == null ? null : TandemException.unwrap(error).getCode())
            .join());
    System.out.println(client.commit(first).join().getOffset(0));
    System.out.println(client.commit(second).join().getOffset(0));
    System.exit(0);
  }
}
