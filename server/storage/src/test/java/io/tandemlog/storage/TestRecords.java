package io.tandemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Appends distinct records to a log, and remembers them by position. */
public final class TestRecords {
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<Long, ByteBuffer> payloads = new TreeMap<>();

  public long append(SharedLog log, int length) {
    byte[] payload = new byte[length];
    random.nextBytes(payload);
    long position = log.append(Unpooled.wrappedBuffer(payload));
    if (position != SharedLog.BUFFER_FULL) {
      payloads.put(position, ByteBuffer.wrap(payload));
    }
    return position;
  }

  /** Returns the live map of all records. */
  public NavigableMap<Long, ByteBuffer> getAll() {
    return payloads;
  }

  public static NavigableMap<Long, ByteBuffer> recover(SharedLog log, long fromPosition) {
    NavigableMap<Long, ByteBuffer> recovered = new TreeMap<>();
    log.recover(
        fromPosition,
        (position, record) ->
            recovered.put(position, ByteBuffer.wrap(ByteBufUtil.getBytes(record))));
    return recovered;
  }

  public static ByteBuffer readRecord(SharedLog log, long position, int length) {
    ByteBuf output = Unpooled.wrappedBuffer(new byte[length]).clear();
    assertThat(log.readRecord(position, length, output)).isTrue();
    return output.nioBuffer();
  }
}
