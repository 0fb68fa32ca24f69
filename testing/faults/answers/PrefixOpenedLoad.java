import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the records that a prefix follow delivers after their stream's end, without a new
 * onOpened. Arguments: servers, whether to reconnect.
 */
public final class PrefixOpenedLoad {
  static final int STREAM_COUNT = 3000;

  public static void main(String[] arguments) throws Exception {
    TandemClient writer = TandemClient.connect(arguments[0]),
        reader = TandemClient.connect(arguments[0]);
    writer.admin("retention", "{\"prefix\":\"e/\",\"max_idle_s\":2}").get();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int i = 0; i < STREAM_COUNT; i++) {
      commits.add(writer.commit(Transaction.builder().append("e/" + i, "first").build()));
    }
    commits.forEach(CompletableFuture::join);
    Set<String> openStreams = ConcurrentHashMap.newKeySet(),
        reusedStreams = ConcurrentHashMap.newKeySet();
    AtomicInteger endCount = new AtomicInteger(),
        secondCount = new AtomicInteger(),
        unopenedCount = new AtomicInteger();
    AtomicBoolean mustReconnect = new AtomicBoolean(Boolean.parseBoolean(arguments[1]));
    reader
        .followPrefix(
            "e/",
            FollowOptions.from(Position.earliest()),
            new FollowHandler() {
              @Override
              public boolean acceptsStream(String stream) {
                if (mustReconnect.getAndSet(false)) {
                  reader.reconnect();
                }
                return true;
              }

              @Override
              public void onOpened(String stream, long offset) {
                openStreams.add(stream);
              }

              @Override
              public void onRecord(StreamRecord record) {
                secondCount.addAndGet((int) record.getOffset());
                if (!openStreams.contains(record.getStream())) {
                  unopenedCount.incrementAndGet();
                }
              }

              @Override
              public void onDeleted(String stream, TandemException error) {
                openStreams.remove(stream);
                endCount.incrementAndGet();
                // A name is used again once, soon after the first expiry of any stream.
                for (int i = 0; i < 2; i++) {
                  String name =
                      i == 0 ? stream : "e/" + ThreadLocalRandom.current().nextInt(STREAM_COUNT);
                  if (reusedStreams.add(name)) {
                    writer.commit(Transaction.builder().append(name, "second").build());
                  }
                }
              }
            })
        .whenOpened()
        .get(60, TimeUnit.SECONDS);
    for (int i = 0; i < 900 && secondCount.get() < STREAM_COUNT; i++) {
      Thread.sleep(100);
    }
    System.out.println(
        "{\"ends\":"
            + endCount
            + ",\"second_records\":"
            + secondCount
            + ",\"unopened\":"
            + unopenedCount
            + "}");
    Runtime.getRuntime().halt(0);
  }
}
