package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.server.partition.keys.StoredKeys;
import io.tandemlog.server.partition.state.ClientArchiveCodec;
import io.tandemlog.server.partition.state.ClientTable;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.TransactionResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory for idle clients, by moving their histories to the store and back. Both moves
 * are rows, so followers read nothing. It also reads the results that are in the archive. See
 * {@code journal/decisions/departed-clients.md}.
 */
final class ClientArchiver {
  private static final long IDLE_MICROS = TimeUnit.SECONDS.toMicros(3);
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Overlay overlay;
  private final ClientTable clients;

  /** The clients whose history is moving, with the messages that wait for that. */
  private final Long2ObjectOpenHashMap<List<WaitingMessage>> movingClients =
      new Long2ObjectOpenHashMap<>();

  private long nextScanNanos;

  /** The read whose message is being handled. */
  private @Nullable ResultRead currentRead;

  private record ResultRead(TransactionId id, @Nullable KeyResult value) {}

  private record WaitingMessage(int bytes, Runnable handler) {}

  ClientArchiver(Overlay overlay) {
    this.overlay = overlay;
    clients = overlay.state.getClients();
    nextScanNanos = overlay.getNanos() + SCAN_INTERVAL_NANOS;
  }

  /** Returns whether memory has all that the partition knows of {@code id} and its client. */
  boolean isInMemory(TransactionId id) {
    if (!isHistoryInMemory(id.getClientId())) {
      return false;
    }
    // An attempt starts only for an id without a result, and only that attempt can add one.
    if (!clients.mayHaveArchivedResult(id) || overlay.findAttempt(id) != null) {
      return true;
    }
    byte[] key = ClientArchiveCodec.encodeKey(id.getClientId(), id.getSequence());
    long hash = KeyTable.hashKey(key);
    return findCurrentRead(id) != null
        || !clients.getArchive().getStored().mayContain(hash)
        || clients.getArchive().findRecent(key, hash) != null;
  }

  /** Returns the result of {@code id}. Null proves that it has none only if {@link #isInMemory}. */
  @Nullable TransactionResult findResult(TransactionId id) {
    ResultRead read = findCurrentRead(id);
    return clients.findResult(id, read == null ? null : read.value);
  }

  private @Nullable ResultRead findCurrentRead(TransactionId id) {
    return currentRead != null && currentRead.id.equals(id) ? currentRead : null;
  }

  private boolean isHistoryInMemory(long clientId) {
    if (!movingClients.isEmpty() && movingClients.containsKey(clientId)) {
      return false;
    }
    if (clients.hasClient(clientId)) {
      return true;
    }
    byte[] key = ClientArchiveCodec.encodeKey(clientId);
    long hash = KeyTable.hashKey(key);
    return !clients.getArchive().getStored().mayContain(hash)
        && clients.getArchive().findRecent(key, hash) == null;
  }

  /**
   * Runs {@code handler} once the client's history has moved, or else the result of {@code id} has
   * been read. Above the leader's budget it drops the message, which a timeout then repeats.
   */
  void deferMessage(TransactionId id, int messageBytes, Runnable handler) {
    if (!overlay.memory.queueBudget.canAdmit(messageBytes)) {
      return;
    }
    WaitingMessage message =
        new WaitingMessage(messageBytes + Limits.COMMIT_OVERHEAD_BYTES, handler);
    overlay.memory.queueBudget.chargeBytes(message.bytes);
    long clientId = id.getClientId();
    if (isHistoryInMemory(clientId)) {
      readResult(id, message);
      return;
    }
    boolean isMoving = movingClients.containsKey(clientId);
    movingClients.computeIfAbsent(clientId, _ -> new ArrayList<>()).add(message);
    if (!isMoving) {
      readHistory(clientId);
    }
  }

  /** Archives the idle clients above the budget. Only entries add clients, so it needs no timer. */
  void archiveIfDue() {
    if (overlay.getNanos() - nextScanNanos < 0) {
      return;
    }
    nextScanNanos = overlay.getNanos() + SCAN_INTERVAL_NANOS;
    LongArrayList clientIds =
        clients.listExcessIdleClients(
            overlay.state.getClock() - IDLE_MICROS,
            overlay.settings.idleClientShareBytes().getAsLong());
    if (clientIds.isEmpty()) {
      return;
    }
    // A later row of an attempt would start a second history, which would hide the archived one.
    LongOpenHashSet busyClientIds = new LongOpenHashSet();
    overlay.listAttempts().forEach(attempt -> busyClientIds.add(attempt.getClientId()));
    // The next leader has an attempt for each live transaction, even if this one has forgotten it.
    overlay
        .state
        .getTransactions()
        .forEach((live, _) -> busyClientIds.add(live.getPrepare().clientId));
    for (long clientId : clientIds) {
      if (!busyClientIds.contains(clientId)
          && movingClients.putIfAbsent(clientId, new ArrayList<>()) == null) {
        overlay.countEvent("commit.client_archived");
        Rows.writeArchiveClient(overlay.entries.addRow(), clientId);
        overlay.entries.commitRows(() -> finishMove(clientId));
      }
    }
  }

  private void readHistory(long clientId) {
    byte[] key = ClientArchiveCodec.encodeKey(clientId);
    long hash = KeyTable.hashKey(key);
    KeyResult recent = clients.getArchive().findRecent(key, hash);
    if (recent != null) {
      logRestore(clientId, recent);
      return;
    }
    readStoredValue(key, archived -> logRestore(clientId, archived));
  }

  private void readResult(TransactionId id, WaitingMessage message) {
    overlay.countEvent("commit.archived_result_read");
    byte[] key = ClientArchiveCodec.encodeKey(id.getClientId(), id.getSequence());
    long storeVersion = clients.getArchive().getStoreVersion();
    readStoredValue(
        key,
        value -> {
          if (!overlay.isClosed()) {
            // A checkpoint may have stored the result since the read. The handler then reads again.
            boolean isCurrent = storeVersion == clients.getArchive().getStoreVersion();
            currentRead = isCurrent ? new ResultRead(id, value) : null;
            handleMessage(message);
            currentRead = null;
          }
        });
  }

  private void readStoredValue(byte[] key, Consumer<@Nullable KeyResult> callback) {
    long hash = KeyTable.hashKey(key);
    StoredKeys stored = clients.getArchive().getStored();
    overlay
        .context
        .loop()
        .runBlocking(
            Priority.COMMIT,
            () -> Optional.ofNullable(stored.readResult(overlay.context.store(), key, hash)),
            value -> callback.accept(value.orElse(null)));
  }

  private void logRestore(long clientId, @Nullable KeyResult archived) {
    if (!overlay.isClosed()) {
      overlay.countEvent("commit.client_restored");
      Rows.writeRestoreClient(overlay.entries.addRow(), clientId, archived);
      overlay.entries.commitRows(() -> finishMove(clientId));
    }
  }

  private void finishMove(long clientId) {
    movingClients.remove(clientId).forEach(this::handleMessage);
  }

  private void handleMessage(WaitingMessage message) {
    overlay.memory.queueBudget.releaseBytes(message.bytes);
    message.handler.run();
  }
}
