package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.keys.KeyTable;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The clients that a partition remembers.
 *
 * <p>An id is obsolete once its client has promised not to send it again, or once it is older than
 * the horizon. It is then never prepared again. A client is dropped when the horizon passes its
 * last id. Before that, a leader can move an idle client to the archive, a second key table.
 */
public final class ClientTable {
  /** In order of insertion, which is the same on all replicas. */
  private final Long2ObjectLinkedOpenHashMap<ClientHistory> clients =
      new Long2ObjectLinkedOpenHashMap<>(4, Hash.FAST_LOAD_FACTOR);

  private final KeyTable archive;
  private long horizonMicros = Long.MIN_VALUE;

  ClientTable(KeyTable archive) {
    this.archive = archive;
  }

  public static byte[] getArchiveKey(long clientId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(clientId).array();
  }

  public KeyTable getArchive() {
    return archive;
  }

  public long getHorizonMicros() {
    return horizonMicros;
  }

  /** Returns whether the client is in memory. The methods below do not read the archive. */
  public boolean hasClient(long clientId) {
    return clients.containsKey(clientId);
  }

  /** Loads the client's history into the processor's cache, if the caller uses the result. */
  public long prefetchClient(long clientId) {
    ClientHistory client = clients.get(clientId);
    return client == null ? 0 : client.lastSubmitMicros;
  }

  public @Nullable TransactionResult findResult(TransactionId id) {
    ClientHistory client = clients.get(id.getClientId());
    return client == null ? null : client.findResult(id.getSequence());
  }

  public boolean isObsolete(TransactionId id, long submitMicros) {
    return submitMicros < horizonMicros || hasFinished(id.getClientId(), id.getSequence());
  }

  /** Returns whether the client has promised not to send {@code sequence} again. */
  public boolean hasFinished(long clientId, long sequence) {
    ClientHistory client = clients.get(clientId);
    return client != null && client.hasFinished(sequence);
  }

  /** Returns whether a horizon of {@code candidateMicros} would release any memory. */
  public boolean hasStateBefore(long candidateMicros) {
    return clients.values().stream()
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
    recordActivity(prepare.clientId, prepare.submitMicros, clock).raiseWatermark(prepare.watermark);
  }

  /** Adds a result, unless its id is obsolete. {@code clock} is the partition's. */
  public void addResult(long clientId, TransactionResult result, long clock) {
    if (!isObsolete(new TransactionId(clientId, result.sequence()), result.submitMicros())) {
      recordActivity(clientId, result.submitMicros(), clock).addResult(result);
    }
  }

  void applyFinish(Finish finish) {
    ClientHistory client = clients.get(finish.clientId());
    if (client != null) {
      client.applyFinish(finish, horizonMicros);
    }
  }

  void advanceHorizon(long newHorizonMicros) {
    horizonMicros = Math.max(horizonMicros, newHorizonMicros);
    clients.values().removeIf(client -> client.lastSubmitMicros < horizonMicros);
    clients.values().forEach(client -> client.removeObsolete(horizonMicros));
  }

  void archiveClient(long clientId) {
    ClientHistory client = clients.remove(clientId);
    if (client != null) {
      archive.add(getArchiveKey(clientId), client.toArchived());
    }
  }

  void restoreClient(long clientId, ClientHistory client, long clock) {
    client.lastActiveMicros = clock;
    client.removeObsolete(horizonMicros);
    // After a false positive of the archive's filter, rows that were in flight can have added it.
    clients.putIfAbsent(clientId, client);
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(horizonMicros), clients.size());
    clients
        .long2ObjectEntrySet()
        .fastForEach(entry -> entry.getValue().write(output.writeLong(entry.getLongKey())));
  }

  void read(ByteBuf input) {
    horizonMicros = input.readLong();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      clients.put(input.readLong(), ClientHistory.read(input));
    }
  }

  private ClientHistory recordActivity(long clientId, long submitMicros, long clock) {
    ClientHistory client = clients.computeIfAbsent(clientId, _ -> new ClientHistory());
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, submitMicros);
    client.lastActiveMicros = clock;
    return client;
  }
}
