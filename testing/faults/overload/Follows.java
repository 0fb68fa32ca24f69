import io.tandemlog.client.*;
import io.tandemlog.protocol.Names;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Opens follows of distinct empty streams, and then closes the clients. Client i uses address i of
 * TANDEM_SERVERS.
 *
 * <p>Usage: Follows.java CLIENT_COUNT GATEWAY_COUNT FOLLOWS_PER_CLIENT NAME_BYTES
 * USED_PARTITION_COUNT (of 48)
 */
public class Follows {
  public static void main(String[] arguments) throws Exception {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    int clientCount = values[0],
        gatewayCount = values[1],
        followCount = values[2],
        nameBytes = values[3],
        partitionCount = values[4];
    String[] servers = System.getenv("TANDEM_SERVERS").split(",");
    AtomicInteger openedCount = new AtomicInteger();
    Map<TandemClient, List<String>> streamsByClient = new LinkedHashMap<>();
    long serial = 0;
    for (int i = 0; i < clientCount; i++) {
      List<String> streams = new ArrayList<>();
      while (streams.size() < followCount) {
        String digits = Long.toString(serial++),
            name = "a".repeat(nameBytes - digits.length()) + digits;
        if (Math.unsignedMultiplyHigh(Names.hashName(name.getBytes()) & (-1L << 32), 48)
            < partitionCount) streams.add(name);
      }
      streamsByClient.put(
          TandemClient.builder().servers(servers[i % gatewayCount]).pinGateway(true).connect(),
          streams);
    }
    System.out.println("started");
    streamsByClient.forEach(
        (client, streams) ->
            client
                .createFollowSet(
                    new FollowHandler() {
                      @Override
                      public void onRecord(StreamRecord record) {}

                      @Override
                      public void onOpened(String stream, long offset) {
                        openedCount.incrementAndGet();
                      }
                    })
                .add(streams, FollowOptions.from(Position.tail())));
    for (int second = 1; second <= 50 && openedCount.get() < clientCount * followCount; second++) {
      Thread.sleep(1000);
      if (second % 5 == 0) System.out.println("t=" + second + " opened=" + openedCount);
    }
    System.out.println("closing opened=" + openedCount + " at " + java.time.Instant.now());
    Thread.sleep(3000);
    streamsByClient.keySet().forEach(TandemClient::abort);
    Thread.sleep(6000);
    System.out.println("finished opened=" + openedCount);
    System.exit(0);
  }
}
