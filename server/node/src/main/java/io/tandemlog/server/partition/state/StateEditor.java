package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.storage.KeyValueReader;
import java.util.Collection;
import java.util.List;

/** The changes that the {@code upgrade} package makes to a partition's state without any row. */
public final class StateEditor {
  private final PartitionState state;
  private final StreamCache streams;

  public StateEditor(PartitionState state) {
    this.state = state;
    streams = state.streams;
  }

  public int getPartitionId() {
    return state.partitionId;
  }

  /** Returns the stream, which stays in memory until {@link #onEntryApplied}. */
  public Stream getStream(StreamName name) {
    return streams.getForWrite(name.getBytes(), 0, name.getBytes().length, name.hashCode());
  }

  /** Returns false if the stream is loaded. Otherwise {@code callback} runs once it is. */
  public boolean startLoad(StreamName name, boolean needsCursors, Runnable callback) {
    Stream stream = getStream(name);
    if (stream.isLoaded(needsCursors)) {
      return false;
    }
    streams.loadForEntry(stream, needsCursors, /* isOptional= */ false, callback);
    return true;
  }

  public void loadStreamBlocking(StreamName name, KeyValueReader store) {
    streams.loadBlocking(getStream(name), store);
  }

  public void pinStream(StreamName name) {
    streams.pinForWrite(getStream(name));
  }

  public void unpinStream(StreamName name) {
    streams.unpinForWrite(getStream(name));
  }

  public void onEntryApplied(int streamCount) {
    streams.onEntryApplied(streamCount, /* hasPreloadedStreams= */ false);
  }

  public void appendRecord(Stream stream, long position, int length, long timestamp) {
    state.appendRecord(stream, position, length, StoredRecord.UNKNOWN_CHECKSUM, timestamp);
  }

  public void setCursors(Stream stream, List<CursorChange> changes) {
    streams.setCursors(stream, changes);
  }

  public void trimStream(StreamName name, long firstOffset) {
    state.trimStream(getStream(name), firstOffset, RecordStamp.UNKNOWN);
  }

  public void deleteStream(StreamName name) {
    state.deleteStream(getStream(name), RecordStamp.UNKNOWN);
  }

  public void trimIfSealed(Stream stream) {
    if (stream.hasDeleteRow()) {
      state.deleteStream(stream, RecordStamp.UNKNOWN);
    }
  }

  public void restoreKeyTables(KeyValueReader store, long clock) {
    StateCodec.restoreKeyTables(state, store, clock);
  }

  public void addKey(IdempotencyKey key, long timestamp, long[] offsets) {
    state.keys.add(key.scopedName(), new KeyResult(timestamp, key.contentDigest(), offsets));
  }

  /** Throws if the state has been converted, or has applied a row. */
  public void checkUnconverted() {
    if (state.ceiling != 0) {
      throw new IllegalStateException(
          "partition " + state.partitionId + " has an entry of an old format after its conversion");
    }
  }

  /**
   * Also restarts the history's hash, because replicas have replayed from different checkpoints.
   */
  public void startConversion(long clock, long horizonMicros, Collection<RetentionRule> rules) {
    state.clock = clock;
    state.ceiling = clock;
    state.conversionCeiling = clock;
    state.raiseRemovalTimestamp();
    // A checkpoint of the unconverted state has stored changes up to this clock.
    state.storedClock = Math.max(state.storedClock, clock);
    state.historyHash = 0;
    state.clients.advanceHorizon(horizonMicros);
    state.legacyRetentionRules.addAll(rules);
  }

  /** Adds a client with its two promises. */
  public void addClient(Finish finish, long watermark) {
    ClientHistory client = state.clients.addClient(finish.clientId());
    client.applyFinish(finish, state.clients.getHorizonMicros());
    client.raiseWatermark(watermark);
    client.lastActiveMicros = state.clock;
  }

  public void addResult(long clientId, TransactionResult result) {
    state.clients.addResult(clientId, result, state.clock);
  }

  /** Adds a live transaction. The writes that have an offset are in their streams already. */
  public void addTransaction(
      byte[] prepare, long proposal, long outcome, long payloadPosition, long[] offsets) {
    LoggedTransaction transaction = new LoggedTransaction(prepare, proposal, 0);
    transaction.outcome = outcome;
    System.arraycopy(offsets, 0, transaction.offsets, 0, offsets.length);
    state.transactions.addTransaction(
        state.transactions.getNextOrdinal(), transaction, payloadPosition);
  }
}
