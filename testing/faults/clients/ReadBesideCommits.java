import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Reads one record while the client commits. Arguments: SERVER PENDING_COMMIT_COUNT. */
public class ReadBesideCommits {
  public static void main(String[] arguments) throws Exception {
    TandemClient client = TandemClient.builder().servers(arguments[0]).pinGateway(true).connect();
    client.commit(Transaction.builder().append("settings", "value").build()).join();
    Semaphore permits = new Semaphore(Integer.parseInt(arguments[1]));
    AtomicLong commitCount = new AtomicLong();
    Thread.startVirtualThread(
        () -> {
          for (int index = 0; ; index++) {
            permits.acquireUninterruptibly();
            client
                .commit(Transaction.builder().append("agent-" + index, new byte[20_000]).build())
                .thenRun(commitCount::incrementAndGet)
                .whenComplete((result, error) -> permits.release());
          }
        });
    Thread.sleep(5000);
    long startNanos = System.nanoTime();
    commitCount.set(0);
    String outcome = "finished";
    try {
      client.readAll(List.of("settings"), Position.earliest()).get(40, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      outcome = e.toString();
    }
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.println(outcome + " after " + millis + " ms and " + commitCount + " commits");
    System.exit(0);
  }
}
