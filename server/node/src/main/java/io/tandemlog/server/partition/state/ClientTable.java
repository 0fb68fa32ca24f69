package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The clients that a partition remembers.
 *
 * <p>An id is obsolete once its client has promised not to send it again, or once it is older than
 * the horizon. It is then never prepared again. A client is dropped when the horizon passes its
 * last id. Before that, a leader can move an idle client to the archive, a second key table. Every
 * replica also moves the results there whenever they exceed {@link #MAX_RESULT_BYTES}.
 */
public final class ClientTable {
  /** The heap for the results of all clients. */
  private static final int MAX_RESULT_BYTES = 128 << 10;

  /** In order of insertion, which is the same on all replicas. */
  private final Long2ObjectLinkedOpenHashMap<ClientHistory> clients =
      new Long2ObjectLinkedOpenHashMap<>(4, Hash.FAST_LOAD_FACTOR);

  private final KeyTable archive;
  private long horizonMicros = Long.MIN_VALUE;

  /** The sum of {@link ClientHistory#getResultBytes} over {@link #clients}. */
  private long resultBytes;

  ClientTable(KeyTable archive) {
    this.archive = archive;
  }

  public KeyTable getArchive() {
    return archive;
  }

  public long getHorizonMicros() {
    return horizonMicros;
  }

  /** Returns whether the client is in memory. No method reads the store. */
  public boolean hasClient(long clientId) {
    return clients.containsKey(clientId);
  }

  /** Loads the client's history into the processor's cache, if the caller uses the result. */
  public long prefetchClient(long clientId) {
    ClientHistory client = clients.get(clientId);
    return client == null ? 0 : client.lastSubmitMicros;
  }

  /** Returns the result of {@code id} if it is in memory. */
  public @Nullable TransactionResult findResult(TransactionId id) {
    return findResult(id, null);
  }

  /** Returns the result of {@code id}, for whose key the store has {@code storedValue}. */
  public @Nullable TransactionResult findResult(TransactionId id, @Nullable KeyResult storedValue) {
    ClientHistory client = clients.get(id.getClientId());
    if (client == null || !client.mayHaveArchivedResult(id.getSequence())) {
      return client == null ? null : client.findResult(id.getSequence());
    }
    byte[] key = ClientArchiveCodec.encodeKey(id.getClientId(), id.getSequence());
    KeyResult recentValue = archive.findRecent(key, KeyTable.hashKey(key));
    KeyResult value = recentValue != null ? recentValue : storedValue;
    return value == null || value.timestamp() < horizonMicros
        ? null
        : ClientArchiveCodec.decodeResult(value);
  }

  /** Returns whether only the archive can tell if {@code id} has a result. */
  public boolean mayHaveArchivedResult(TransactionId id) {
    ClientHistory client = clients.get(id.getClientId());
    return client != null && client.mayHaveArchivedResult(id.getSequence());
  }

  public boolean isObsolete(TransactionId id, long submitMicros) {
    return submitMicros < horizonMicros || hasFinished(id.getClientId(), id.getSequence());
  }

  /** Returns whether the client has promised not to send {@code sequence} again. */
  public boolean hasFinished(long clientId, long sequence) {
    ClientHistory client = clients.get(clientId);
    return client != null && client.hasFinished(sequence);
  }

  /** Returns whether a horizon of {@code candidateMicros} would release memory or disk space. */
  public boolean hasStateBefore(long candidateMicros) {
    return archive.getStored().hasGenerationEndingBetween(horizonMicros, candidateMicros)
        || clients.values().stream()
            .anyMatch(client -> client.getOldestSubmitMicros() < candidateMicros);
  }

  /** Returns whether a client's last submit time is in {@code [startMicros, endMicros)}. */
  public boolean hasLastSubmitBetween(long startMicros, long endMicros) {
    return clients.values().stream()
        .anyMatch(
            client ->
                client.lastSubmitMicros >= startMicros && client.lastSubmitMicros < endMicros);
  }

  /**
   * Returns the clients that were last active before {@code activeMicros}, except for those that
   * fit into {@code maxIdleBytes}.
   */
  public LongArrayList listExcessIdleClients(long activeMicros, long maxIdleBytes) {
    LongArrayList clientIds = new LongArrayList();
    long idleBytes = 0;
    for (var entry : clients.long2ObjectEntrySet()) {
      if (entry.getValue().lastActiveMicros < activeMicros) {
        idleBytes += entry.getValue().getHeapBytes();
        if (idleBytes > maxIdleBytes) {
          clientIds.add(entry.getLongKey());
        }
      }
    }
    return clientIds;
  }

  void recordPrepare(PrepareHeader prepare, long clock) {
    recordActivity(prepare.clientId, prepare.submitMicros, clock);
    raiseWatermark(prepare.clientId, prepare.watermark);
  }

  void raiseWatermark(long clientId, long watermark) {
    ClientHistory client = clients.get(clientId);
    if (client != null) {
      resultBytes -= client.getResultBytes();
      client.raiseWatermark(watermark);
      resultBytes += client.getResultBytes();
    }
  }

  /** Adds a result, unless its id is obsolete. {@code clock} is the partition's. */
  public void addResult(long clientId, TransactionResult result, long clock) {
    if (!isObsolete(new TransactionId(clientId, result.sequence()), result.submitMicros())) {
      storeResult(recordActivity(clientId, result.submitMicros(), clock), result);
    }
  }

  void applyFinish(Finish finish) {
    ClientHistory client = clients.get(finish.clientId());
    if (client != null) {
      resultBytes -= client.getResultBytes();
      client.applyFinish(finish, horizonMicros);
      resultBytes += client.getResultBytes();
    }
  }

  void advanceHorizon(long newHorizonMicros) {
    horizonMicros = Math.max(horizonMicros, newHorizonMicros);
    clients.values().removeIf(client -> client.lastSubmitMicros < horizonMicros);
    clients.values().forEach(client -> client.removeObsolete(horizonMicros));
    resultBytes = clients.values().stream().mapToLong(ClientHistory::getResultBytes).sum();
  }

  /**
   * Moves a client to the archive.
   *
   * @param separatesResults false for a row of data format 4. A replica that applied such a row
   *     before its upgrade has no separate results, so the history must not refer to any.
   */
  void archiveClient(long clientId, boolean separatesResults) {
    ClientHistory client = clients.remove(clientId);
    if (client != null) {
      resultBytes -= client.getResultBytes();
      if (separatesResults) {
        archiveResults(clientId, client);
      } else {
        client.expireArchivedResults();
      }
      archive.add(
          ClientArchiveCodec.encodeKey(clientId),
          ClientArchiveCodec.encodeValue(client.lastSubmitMicros, client::write));
    }
  }

  void restoreClient(long clientId, ByteBuf history, long clock) {
    // After a false positive of the archive's filter, rows that were in flight can have added it.
    if (!clients.containsKey(clientId)) {
      readClient(clientId, history, () -> {}).lastActiveMicros = clock;
    }
  }

  /** Adds a client that is not in memory, with an empty history. */
  ClientHistory addClient(long clientId) {
    ClientHistory client = new ClientHistory();
    clients.put(clientId, client);
    return client;
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(horizonMicros), clients.size());
    clients
        .long2ObjectEntrySet()
        .fastForEach(entry -> entry.getValue().write(output.writeLong(entry.getLongKey())));
  }

  /** Reads a checkpoint, and runs {@code storeArchive} after each result. */
  void read(ByteBuf input, Runnable storeArchive) {
    horizonMicros = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      readClient(input.readLong(), input, storeArchive);
    }
  }

  /** Decodes one result at a time, because a history of data format 4 may not fit into the heap. */
  private ClientHistory readClient(long clientId, ByteBuf input, Runnable onResultStored) {
    ClientHistory client = addClient(clientId);
    for (int remaining = client.readHeader(input); remaining > 0; remaining--) {
      TransactionResult result = TransactionResult.read(input);
      if (result.submitMicros() >= horizonMicros) {
        storeResult(client, result);
        onResultStored.run();
      }
    }
    return client;
  }

  private void storeResult(ClientHistory client, TransactionResult result) {
    resultBytes -= client.getResultBytes();
    client.addResult(result);
    resultBytes += client.getResultBytes();
    if (resultBytes > MAX_RESULT_BYTES) {
      clients
          .long2ObjectEntrySet()
          .fastForEach(entry -> archiveResults(entry.getLongKey(), entry.getValue()));
      resultBytes = 0;
    }
  }

  private void archiveResults(long clientId, ClientHistory client) {
    client.archiveResults(
        result ->
            archive.add(
                ClientArchiveCodec.encodeKey(clientId, result.sequence()),
                ClientArchiveCodec.encodeValue(result.submitMicros(), result::write)));
  }

  private ClientHistory recordActivity(long clientId, long submitMicros, long clock) {
    ClientHistory client = clients.computeIfAbsent(clientId, _ -> new ClientHistory());
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, submitMicros);
    client.lastActiveMicros = clock;
    return client;
  }
}
