package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.keys.KeyResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a partition knows of one client: its promises, and its results that are not obsolete. */
final class ClientHistory {
  private static final int OVERHEAD_BYTES = 96;

  private long watermark;
  private long finishedBound;
  private long[] exceptions = Vote.NO_OFFSETS;

  /** By sequence. A busy client has none: its ids are obsolete before they stop being live. */
  private @Nullable Long2ObjectAVLTreeMap<TransactionResult> results;

  private long resultBytes;
  long lastSubmitMicros = Long.MIN_VALUE;

  /** The partition's clock at the client's last row. */
  long lastActiveMicros;

  static ClientHistory read(ByteBuf input) {
    ClientHistory client = new ClientHistory();
    client.watermark = Wire.readVarint(input);
    client.finishedBound = Wire.readVarint(input);
    client.lastSubmitMicros = input.readLong();
    client.lastActiveMicros = input.readLong();
    client.exceptions = Wire.readVarints(input);
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      client.addResult(TransactionResult.read(input));
    }
    return client;
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, watermark);
    Wire.writeVarint(output, finishedBound);
    Wire.writeVarints(output.writeLong(lastSubmitMicros).writeLong(lastActiveMicros), exceptions);
    Wire.writeVarint(output, results == null ? 0 : results.size());
    if (results != null) {
      results.values().forEach(result -> result.write(output));
    }
  }

  static ClientHistory fromArchived(KeyResult archived) {
    return read(Unpooled.copyLong(archived.offsets()));
  }

  /** Returns the encoding as a value of a key table, which expires by {@code lastSubmitMicros}. */
  KeyResult toArchived() {
    ByteBuf encoded = Unpooled.buffer();
    write(encoded);
    long[] words = new long[Math.ceilDiv(encoded.readableBytes(), Long.BYTES)];
    encoded.writeZero(Long.BYTES);
    Arrays.setAll(words, index -> encoded.getLong(index * Long.BYTES));
    return new KeyResult(lastSubmitMicros, 0, words);
  }

  long getHeapBytes() {
    return OVERHEAD_BYTES + (long) Long.BYTES * exceptions.length + resultBytes;
  }

  /** Returns whether the client has promised not to send {@code sequence} again. */
  boolean hasFinished(long sequence) {
    return sequence < watermark
        || (sequence < finishedBound && Arrays.binarySearch(exceptions, sequence) < 0);
  }

  @Nullable TransactionResult findResult(long sequence) {
    return results == null ? null : results.get(sequence);
  }

  long getOldestSubmitMicros() {
    return results == null ? lastSubmitMicros : results.values().iterator().next().submitMicros();
  }

  void addResult(TransactionResult result) {
    results = results != null ? results : new Long2ObjectAVLTreeMap<>();
    TransactionResult replaced = results.put(result.sequence(), result);
    resultBytes += result.getHeapBytes() - (replaced == null ? 0 : replaced.getHeapBytes());
  }

  void raiseWatermark(long newWatermark) {
    watermark = Math.max(watermark, newWatermark);
    while (results != null && results.firstLongKey() < watermark) {
      resultBytes -= results.remove(results.firstLongKey()).getHeapBytes();
      results = results.isEmpty() ? null : results;
    }
  }

  void applyFinish(Finish finish, long horizonMicros) {
    if (finish.bound() >= finishedBound) {
      // A delayed row must not make an obsolete id current again.
      exceptions =
          Arrays.stream(finish.exceptions()).filter(next -> !hasFinished(next)).sorted().toArray();
      finishedBound = finish.bound();
      lastSubmitMicros = Math.max(lastSubmitMicros, finish.submitMicros());
      removeObsolete(horizonMicros);
    }
  }

  /** Drops the results that a new bound or {@code horizonMicros} has made obsolete. */
  void removeObsolete(long horizonMicros) {
    if (results != null) {
      results
          .values()
          .removeIf(
              result -> hasFinished(result.sequence()) || result.submitMicros() < horizonMicros);
      resultBytes = results.values().stream().mapToLong(TransactionResult::getHeapBytes).sum();
      results = results.isEmpty() ? null : results;
    }
  }
}
