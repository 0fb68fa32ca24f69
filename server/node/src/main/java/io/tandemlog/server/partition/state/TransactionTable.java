package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.TransactionId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a partition remembers, and the rule for forgetting them.
 *
 * <p>An id is obsolete once its client has promised not to send it again, or once it is older than
 * the horizon. From then on it cannot be found by id, and is never logged again. Until it is also
 * finished it can still be found by ordinal, and its leader still answers for it.
 */
public final class TransactionTable {
  final UnfinishedTransactions unfinished = new UnfinishedTransactions();

  /** A client is dropped when the horizon passes its last id. */
  final Clients clients = new Clients();

  long horizonMicros = Long.MIN_VALUE;
  long nextOrdinal;

  @SuppressWarnings("serial")
  static final class Clients extends Long2ObjectOpenHashMap<ClientHistory> {
    Clients() {
      super(4, FAST_LOAD_FACTOR);
    }

    void warmLookup(long clientId, CacheWarmer warmer) {

      int index = (int) HashCommon.mix(clientId) & mask;
      warmer.consume(key[index]);
      warmer.addSlot(value, index);
    }
  }

  /** Adds what {@link #find} and {@link #create} need for {@code id}. */
  public void warmClient(TransactionId id, CacheWarmer warmer) {
    clients.warmLookup(id.getClientId(), warmer);
  }

  /** Returns the transaction if its id is known and not obsolete. */
  public @Nullable Transaction find(TransactionId id) {
    ClientHistory client = clients.get(id.getClientId());
    return client == null ? null : client.find(id.getSequence());
  }

  /** Returns the transactions that are neither aborted nor settled, oldest first. */
  public List<Transaction> getUnfinished() {
    return unfinished.toList();
  }

  /** Returns a number above the ordinal of every transaction so far. */
  public long getNextOrdinal() {
    return nextOrdinal;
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

  public long getHorizonMicros() {
    return horizonMicros;
  }

  /**
   * Returns the lowest timestamp that an unpublished transaction, or one whose idempotency key is
   * not stored yet, can commit with. Returns {@link Long#MAX_VALUE} if there is none.
   */
  public long findLowestPendingTimestamp() {
    return unfinished.stream()
        .filter(transaction -> !transaction.isPublished() || transaction.getPrepare().key() != null)
        .mapToLong(Transaction::getOrderTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public boolean hasClient(long clientId) {
    return clients.containsKey(clientId);
  }

  /** Adds an id that is unknown and not obsolete, and raises its client's watermark. */
  Transaction create(TransactionId id, long submitMicros, long watermark) {
    Transaction transaction = new Transaction(id, nextOrdinal++, submitMicros);
    ClientHistory client = clients.computeIfAbsent(id.getClientId(), _ -> new ClientHistory());
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, submitMicros);
    client.raiseWatermark(watermark);
    client.add(transaction);
    unfinished.add(transaction);
    return transaction;
  }

  /** Adds an unfinished transaction from a checkpoint, whose clients are restored already. */
  void restore(Transaction transaction) {
    unfinished.add(transaction);
    if (!isObsolete(transaction, transaction.submitMicros)) {
      requireNonNull(clients.get(transaction.getClientId())).add(transaction);
    }
  }

  /** Marks a transaction as aborted or settled. */
  void finish(Transaction transaction) {
    transaction.prepare = null;
    transaction.writes = Transaction.NO_WRITES;
    unfinished.remove(transaction);
  }

  void applyFinish(Operation.Finish finish) {
    ClientHistory client = clients.get(finish.clientId());
    if (client == null || finish.bound() < client.finishedBound) {
      return;
    }
    // A delayed operation must not make an obsolete id current again.
    client.exceptions =
        Arrays.stream(finish.exceptions())
            .filter(next -> !client.hasFinished(next))
            .sorted()
            .toArray();
    client.finishedBound = finish.bound();
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, finish.submitMicros());
    client.removeObsolete(horizonMicros);
  }

  void advanceHorizon(long newHorizonMicros) {
    horizonMicros = Math.max(horizonMicros, newHorizonMicros);
    clients.values().removeIf(client -> client.lastSubmitMicros < horizonMicros);
    clients.values().forEach(client -> client.removeObsolete(horizonMicros));
  }

  public boolean isObsolete(TransactionId id, long submitMicros) {
    ClientHistory client = clients.get(id.getClientId());
    return submitMicros < horizonMicros || (client != null && client.hasFinished(id.getSequence()));
  }
}
