package io.tandemlog.server.partition.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.function.BiPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstOffsetReaderTest implements KeyValueReader {
  private static final int STREAM_COUNT = 100;

  private final MemoryStore store = new MemoryStore();
  private long maxScannedBytes;
  private int scanCount;

  @ParameterizedTest
  @CsvSource({"0, 1", "100000, 100"})
  void readAheadIsLimitedInBytes(int cursorBytes, int expectedScanCount) {
    for (int index = 0; index < STREAM_COUNT; index++) {
      byte[] key = PartitionKeys.getStreamKey(0, createName(index));
      StreamValue value =
          StreamValue.newBuilder()
              .setFirstOffset(index)
              .setCursors(ByteString.copyFrom(new byte[cursorBytes]))
              .build();
      store.write(batch -> batch.put(key, StreamValueCodec.encode(value)));
    }
    FirstOffsetReader reader = new FirstOffsetReader(this, 0);

    for (int index = 0; index < STREAM_COUNT; index++) {
      assertThat(reader.readFirstOffset(createName(index))).isEqualTo(index);
    }
    assertThat(maxScannedBytes).isLessThan(200_000);
    assertThat(scanCount).isEqualTo(expectedScanCount);
  }

  @Override
  public byte[] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    long[] byteCount = {0};
    scanCount++;
    store.scan(
        startKey,
        endKey,
        (key, value) -> {
          byteCount[0] += value.length;
          return visitor.test(key, value);
        });
    maxScannedBytes = Math.max(maxScannedBytes, byteCount[0]);
  }

  private static StreamName createName(int index) {
    return new StreamName("stream-%03d".formatted(index).getBytes(UTF_8));
  }
}
