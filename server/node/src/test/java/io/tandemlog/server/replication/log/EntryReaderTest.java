package io.tandemlog.server.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.storage.SharedLog;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryReaderTest {
  @Test
  @SuppressWarnings("ByteBufferBackingArray") // The size of the whole array is the subject.
  void largestEntryNeedsNoLargeArray() {
    byte[] entry = new byte[Limits.MAX_TRANSACTION_BYTES];
    new Random(1).nextBytes(entry);
    EntryLocations locations = new EntryLocations(1);
    locations.add(0, entry.length);

    ByteBuf entries = EntryReader.readEntries(createLog(entry), 0, locations);

    assertThat(Arrays.stream(entries.nioBuffers()).mapToInt(piece -> piece.array().length))
        .allMatch(length -> length < 512 << 10);
    assertThat(EntryReader.countEntries(entries)).isEqualTo(1);
    assertThat(Arrays.equals(Wire.readBytes(entries), entry)).isTrue();
  }

  /** Returns a log that supports only {@link SharedLog#readRecord}. */
  private static SharedLog createLog(byte[] record) {
    return (SharedLog)
        Proxy.newProxyInstance(
            SharedLog.class.getClassLoader(),
            new Class<?>[] {SharedLog.class},
            (_, _, arguments) -> {
              ((ByteBuf) arguments[2]).writeBytes(ByteBuffer.wrap(record));
              return true;
            });
  }
}
