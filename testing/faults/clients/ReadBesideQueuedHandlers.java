import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Reads one record while handlers wait for a thread. Four handlers at a time take 400 ms each.
 * Arguments: SERVERS FOLLOW_COUNT pool|semaphore.
 */
public class ReadBesideQueuedHandlers {
  public static void main(String[] arguments) throws Exception {
    ClientBuilder builder = TandemClient.builder().servers(arguments[0]);
    if (arguments[2].equals("pool")) {
      builder.handlerExecutor(Executors.newFixedThreadPool(4));
    }
    TandemClient client = builder.connect();
    client.commit(Transaction.builder().append("settings", "value").build()).join();
    List<String> inboxes =
        IntStream.range(0, Integer.parseInt(arguments[1])).mapToObj(i -> "inbox-" + i).toList();
    for (int index = 0; index < inboxes.size(); index += 500) {
      Transaction.Builder inputs = Transaction.builder();
      inboxes.subList(index, index + 500).forEach(inbox -> inputs.append(inbox, new byte[2048]));
      client.commit(inputs.build()).join();
    }
    AtomicLong handledCount = new AtomicLong();
    Semaphore permits = new Semaphore(4, true);
    client
        .createFollowSet(
            record -> {
              permits.acquireUninterruptibly();
              LockSupport.parkNanos(400_000_000);
              permits.release();
              handledCount.incrementAndGet();
            })
        .add(inboxes, FollowOptions.from(Position.earliest()));
    Thread.sleep(8000);
    long handledBefore = handledCount.get();
    long startNanos = System.nanoTime();
    String outcome = "finished";
    try {
      client.readAll(List.of("settings"), Position.earliest()).get(70, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      outcome = "pending";
    } catch (ExecutionException e) {
      outcome = "failed (" + e.getCause().getMessage() + ")";
    }
    System.out.printf(
        "%s after %d ms, while handlers got %d records%n",
        outcome, (System.nanoTime() - startNanos) / 1_000_000, handledCount.get() - handledBefore);
    System.exit(0);
  }
}
