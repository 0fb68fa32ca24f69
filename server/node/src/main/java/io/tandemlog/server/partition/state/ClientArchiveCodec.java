package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.partition.keys.KeyResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Encodes clients' histories and single results as the entries of a key table. */
public final class ClientArchiveCodec {
  private ClientArchiveCodec() {}

  /** Returns the key of a client's history. */
  public static byte[] encodeKey(long clientId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(clientId).array();
  }

  /** Returns the key of one result. */
  public static byte[] encodeKey(long clientId, long sequence) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(clientId).putLong(sequence).array();
  }

  public static TransactionResult decodeResult(KeyResult value) {
    return TransactionResult.read(decodeValue(value));
  }

  /** Returns a value that expires once the horizon has passed {@code submitMicros}. */
  static KeyResult encodeValue(long submitMicros, Consumer<ByteBuf> encoder) {
    ByteBuf encoded = Unpooled.buffer();
    encoder.accept(encoded);
    long[] words = new long[Math.ceilDiv(encoded.readableBytes(), Long.BYTES)];
    encoded.writeZero(Long.BYTES);
    Arrays.setAll(words, index -> encoded.getLong(index * Long.BYTES));
    return new KeyResult(submitMicros, 0, words);
  }

  /** Returns the encoder's output, followed by up to seven bytes of padding. */
  static ByteBuf decodeValue(KeyResult value) {
    return Unpooled.copyLong(value.offsets());
  }
}
