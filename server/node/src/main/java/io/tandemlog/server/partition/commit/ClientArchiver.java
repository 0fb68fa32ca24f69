package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.server.partition.keys.StoredKeys;
import io.tandemlog.server.partition.state.ClientTable;
import io.tandemlog.server.partition.state.Rows;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory for idle clients, by moving their histories to the store and back. Both moves
 * are rows, so followers read nothing. See {@code journal/departed-clients.md}.
 */
final class ClientArchiver {
  private static final long IDLE_MICROS = TimeUnit.SECONDS.toMicros(3);
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Overlay overlay;
  private final ClientTable clients;

  /** The clients whose history is moving, with the messages that wait for that. */
  private final Long2ObjectOpenHashMap<List<WaitingMessage>> movingClients =
      new Long2ObjectOpenHashMap<>();

  private long waitingBytes;
  private long nextScanNanos;

  private record WaitingMessage(int bytes, Runnable handler) {}

  ClientArchiver(Overlay overlay) {
    this.overlay = overlay;
    clients = overlay.state.getClients();
    nextScanNanos = overlay.getNanos() + SCAN_INTERVAL_NANOS;
  }

  /** Returns whether memory has all that the partition knows of the client. */
  boolean isHistoryInMemory(long clientId) {
    if (!movingClients.isEmpty() && movingClients.containsKey(clientId)) {
      return false;
    }
    if (clients.hasClient(clientId)) {
      return true;
    }
    byte[] key = ClientTable.getArchiveKey(clientId);
    long hash = KeyTable.hashKey(key);
    return !clients.getArchive().getStored().mayContain(hash)
        && clients.getArchive().findRecent(key, hash) == null;
  }

  /**
   * Runs {@code handler} once the client's history has moved. Above the leader's budget it drops
   * the message, which a timeout then repeats.
   */
  void deferMessage(long clientId, int messageBytes, Runnable handler) {
    if (waitingBytes > overlay.settings.maxQueuedBytes()) {
      return;
    }
    boolean isMoving = movingClients.containsKey(clientId);
    WaitingMessage message =
        new WaitingMessage(messageBytes + Limits.COMMIT_OVERHEAD_BYTES, handler);
    waitingBytes += message.bytes;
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
            overlay.state.getClock() - IDLE_MICROS, overlay.settings.idleClientBytes());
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
    byte[] key = ClientTable.getArchiveKey(clientId);
    long hash = KeyTable.hashKey(key);
    KeyResult recent = clients.getArchive().findRecent(key, hash);
    if (recent != null) {
      logRestore(clientId, recent);
      return;
    }
    StoredKeys stored = clients.getArchive().getStored();
    overlay
        .context
        .loop()
        .runBlocking(
            Priority.COMMIT,
            () -> Optional.ofNullable(stored.readResult(overlay.context.store(), key, hash)),
            archived -> logRestore(clientId, archived.orElse(null)));
  }

  private void logRestore(long clientId, @Nullable KeyResult archived) {
    if (!overlay.isClosed()) {
      overlay.countEvent("commit.client_restored");
      Rows.writeRestoreClient(overlay.entries.addRow(), clientId, archived);
      overlay.entries.commitRows(() -> finishMove(clientId));
    }
  }

  private void finishMove(long clientId) {
    for (WaitingMessage message : movingClients.remove(clientId)) {
      waitingBytes -= message.bytes;
      message.handler.run();
    }
  }
}
