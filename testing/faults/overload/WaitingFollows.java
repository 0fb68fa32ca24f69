import io.tandemlog.client.*;
import io.tandemlog.protocol.Names;
import java.util.stream.*;

/**
 * Follows empty streams of one partition from a cursor with the longest name, until it is killed.
 *
 * <p>Usage: WaitingFollows.java FOLLOW_COUNT PARTITION_COUNT STREAM_OF_THE_PARTITION
 */
public class WaitingFollows {
  public static void main(String[] arguments) throws Exception {
    int partitionCount = Integer.parseInt(arguments[1]);
    long partition = getPartitionIndex(arguments[2], partitionCount);
    TandemClient.builder()
        .servers(System.getenv("TANDEM_SERVERS").split(",")[0])
        .pinGateway(true)
        .connect()
        .createFollowSet(record -> {})
        .add(
            LongStream.range(0, Long.MAX_VALUE)
                .mapToObj(index -> "waiting-" + index)
                .filter(name -> getPartitionIndex(name, partitionCount) == partition)
                .limit(Integer.parseInt(arguments[0]))
                .toList(),
            FollowOptions.from(Position.cursor("c".repeat(255))));
    Thread.sleep(Long.MAX_VALUE);
  }

  static long getPartitionIndex(String stream, int partitionCount) {
    return Math.unsignedMultiplyHigh(
        Names.hashName(stream.getBytes()) & (-1L << 32), partitionCount);
  }
}
