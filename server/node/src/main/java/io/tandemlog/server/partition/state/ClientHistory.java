package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.partition.keys.KeyResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a partition knows of one client: its promises, and its results that are not obsolete. */
final class ClientHistory {
  private static final int OVERHEAD_BYTES = 96;
  private static final long NO_SEQUENCE = Long.MIN_VALUE;

  /** An impossible result count, which precedes {@link #highestArchivedSequence} if that is set. */
  private static final int ARCHIVED_SEQUENCE_TAG = Integer.MAX_VALUE;

  /** The limit for the results in a RESTORE_CLIENT row. */
  private static final int MAX_RESTORED_BYTES = 4 << 20;

  private long watermark;
  private long finishedBound;
  private SequenceSet exceptions = SequenceSet.EMPTY;

  /** By sequence. A busy client has none: its ids are obsolete before they stop being live. */
  private @Nullable Long2ObjectAVLTreeMap<TransactionResult> results;

  /** A result up to this sequence may be in the archive instead of {@link #results}. */
  private long highestArchivedSequence = NO_SEQUENCE;

  private long resultBytes;
  long lastSubmitMicros = Long.MIN_VALUE;

  /** The partition's clock at the client's last row. */
  long lastActiveMicros;

  /** Reads all fields but the results, and returns the number of results that follow. */
  int readHeader(ByteBuf input) {
    watermark = Wire.readVarint(input);
    finishedBound = Wire.readVarint(input);
    lastSubmitMicros = input.readLong();
    lastActiveMicros = input.readLong();
    exceptions = SequenceSet.copyOf(Wire.readVarints(input));
    int resultCount = Wire.readVarintAsInt(input);
    if (resultCount != ARCHIVED_SEQUENCE_TAG) {
      return resultCount;
    }
    highestArchivedSequence = input.readLong();
    return Wire.readLength(input);
  }

  private void writeHeader(ByteBuf output, int resultCount) {
    Wire.writeVarint(output, watermark);
    Wire.writeVarint(output, finishedBound);
    Wire.writeVarints(
        output.writeLong(lastSubmitMicros).writeLong(lastActiveMicros), exceptions.toArray());
    if (highestArchivedSequence != NO_SEQUENCE) {
      Wire.writeVarint(output, ARCHIVED_SEQUENCE_TAG);
      output.writeLong(highestArchivedSequence);
    }
    Wire.writeVarint(output, resultCount);
  }

  void write(ByteBuf output) {
    writeHeader(output, results == null ? 0 : results.size());
    if (results != null) {
      results.values().forEach(result -> result.write(output));
    }
  }

  /**
   * Writes an archived history like {@link #write}. One of data format 4 includes any number of
   * results: the lowest sequences beyond {@link #MAX_RESTORED_BYTES} become obsolete.
   */
  static void writeArchived(KeyResult archived, ByteBuf output) {
    ByteBuf input = ClientArchiveCodec.decodeValue(archived);
    ClientHistory client = new ClientHistory();
    int resultCount = client.readHeader(input);
    for (; input.readableBytes() > MAX_RESTORED_BYTES; resultCount--) {
      client.raiseWatermark(TransactionResult.read(input).sequence() + 1);
    }
    client.writeHeader(output, resultCount);
    for (; resultCount > 0; resultCount--) {
      TransactionResult.read(input).write(output);
    }
  }

  long getHeapBytes() {
    return OVERHEAD_BYTES + exceptions.getHeapBytes() + resultBytes;
  }

  long getResultBytes() {
    return resultBytes;
  }

  /** Returns whether only the archive can tell if {@code sequence} has a result. */
  boolean mayHaveArchivedResult(long sequence) {
    return sequence <= highestArchivedSequence
        && !hasFinished(sequence)
        && findResult(sequence) == null;
  }

  /** Moves all results to {@code archive}. */
  void archiveResults(Consumer<TransactionResult> archive) {
    if (results != null) {
      highestArchivedSequence = Math.max(highestArchivedSequence, results.lastLongKey());
      results.values().forEach(archive);
      results = null;
      resultBytes = 0;
    }
  }

  /** Makes the sequences obsolete whose results may be in the archive. */
  void expireArchivedResults() {
    raiseWatermark(highestArchivedSequence + 1);
  }

  /** Returns whether the client has promised not to send {@code sequence} again. */
  boolean hasFinished(long sequence) {
    return sequence < watermark || (sequence < finishedBound && !exceptions.contains(sequence));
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
          SequenceSet.copyOf(
              Arrays.stream(finish.exceptions()).filter(next -> !hasFinished(next)).toArray());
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
