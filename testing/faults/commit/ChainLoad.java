import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** For each line of input, pipelines 600 exchanges of one sender, and prints their milliseconds. */
public final class ChainLoad {
  public static void main(String[] arguments) {
    TandemClient client = TandemClient.connect(arguments[0]);
    client.whenConnected().join();
    Random random = new Random(1);
    IO.println("ready");
    while (IO.readln() != null) {
      String sender = "sender/" + random.nextInt();
      long startNanos = System.nanoTime();
      IntStream.range(0, 600)
          .mapToObj(_ -> "agent/" + random.nextInt(400))
          .map(
              inbox ->
                  Transaction.builder().append(sender, "receipt").append(inbox, new byte[2000]))
          .map(builder -> client.commit(builder.build()).handle((_, _) -> true))
          .toList()
          .forEach(CompletableFuture::join);
      IO.println((System.nanoTime() - startNanos) / 1_000_000);
    }
    System.exit(0);
  }
}
