import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Ends one stuck handler, and prints how many other follows ended. Arguments: SERVERS INTERRUPTS.
 */
public class InterruptedHandler {
  public static void main(String[] arguments) throws Exception {
    boolean interruptsHandler = Boolean.parseBoolean(arguments[1]);
    TandemClient client = TandemClient.connect(arguments[0]);
    List<String> inboxes = IntStream.range(0, 1000).mapToObj(i -> "inbox-" + i).toList();
    Transaction.Builder inputs = Transaction.builder().append("stuck", "input");
    inboxes.forEach(inbox -> inputs.append(inbox, "input"));
    client.commit(inputs.build()).join();

    CompletableFuture<Thread> stuckThread = new CompletableFuture<>();
    CompletableFuture<Void> toolCall = new CompletableFuture<>();
    client.follow(
        "stuck",
        0,
        record -> {
          stuckThread.complete(Thread.currentThread());
          if (interruptsHandler) {
            sleepMillis(60_000);
          }
          toolCall.join();
        });
    stuckThread.join();

    AtomicInteger startedCount = new AtomicInteger();
    AtomicInteger endedCount = new AtomicInteger();
    FollowHandler handler =
        new FollowHandler() {
          @Override
          public void onRecord(StreamRecord record) {
            startedCount.incrementAndGet();
            sleepMillis(1);
          }

          @Override
          public void onError(String stream, TandemException error) {
            endedCount.incrementAndGet();
          }
        };
    client.createFollowSet(handler).add(inboxes, FollowOptions.from(Position.earliest()));
    while (startedCount.get() < 300) {
      Thread.sleep(1);
    }
    if (interruptsHandler) {
      stuckThread.join().interrupt();
    } else {
      toolCall.cancel(false);
    }
    Thread.sleep(5000);
    System.out.println(endedCount);
    System.exit(0);
  }

  /** Handles an interrupt in the usual way: restores the thread's flag, and throws. */
  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
