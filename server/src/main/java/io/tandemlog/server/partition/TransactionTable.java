package io.tandemlog.server.partition;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.core.SafetyRule;
import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.operation.TransactionId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a partition remembers, and the rule for forgetting them.
 *
 * <p>An id is obsolete once its client has promised not to send it again, or once it is older than
 * the horizon. It is forgotten when it is both obsolete and finished. {@link #find} hides it from
 * that moment, so the time at which its memory is released is not part of the replicated state.
 */
public final class TransactionTable {
  private final ObjectOpenHashSet<Transaction> transactions = new ObjectOpenHashSet<>();
  final Long2ObjectLinkedOpenHashMap<Transaction> unfinished = new Long2ObjectLinkedOpenHashMap<>();
  final Long2ObjectOpenHashMap<Client> clients = new Long2ObjectOpenHashMap<>();
  long horizonMicros = Long.MIN_VALUE;
  long nextOrdinal;

  /** What a partition knows of one client. It is dropped when the horizon passes its last id. */
  static final class Client {
    long watermark;
    long finishedBound;
    long[] exceptions = Transaction.NO_OFFSETS;
    long lastSubmitMicros = Long.MIN_VALUE;
    final ArrayDeque<Transaction> finished = new ArrayDeque<>(2);

    boolean hasFinished(long sequence) {
      return sequence < watermark
          || (sequence < finishedBound && Arrays.binarySearch(exceptions, sequence) < 0);
    }
  }

  public @Nullable Transaction find(TransactionId id) {
    Transaction transaction = transactions.get(id);
    return transaction != null && transaction.isFinished() && isObsolete(transaction)
        ? null
        : transaction;
  }

  /** Returns the transactions that are neither aborted nor settled, oldest first. */
  public Collection<Transaction> getUnfinished() {
    return unfinished.values();
  }

  /** Returns whether an unknown id may have been forgotten, so that it must never be logged. */
  public boolean isBarred(TransactionId id, long submitMicros) {
    return isObsolete(id, submitMicros) && !SafetyRule.NEVER_LOG_OBSOLETE_ID.isRemoved();
  }

  /** Returns a number above the ordinal of every transaction so far. */
  public long getNextOrdinal() {
    return nextOrdinal;
  }

  public boolean isObsolete(TransactionId id, long submitMicros) {
    Client client = clients.get(id.getClientId());
    return submitMicros < horizonMicros || (client != null && client.hasFinished(id.getSequence()));
  }

  private boolean isObsolete(Transaction transaction) {
    return isObsolete(transaction, transaction.submitMicros);
  }

  /** Returns whether a horizon of {@code candidateMicros} would release any memory. */
  public boolean hasStateBefore(long candidateMicros) {
    for (Client client : clients.values()) {
      Transaction oldest = client.finished.peek();
      if ((oldest != null ? oldest.submitMicros : client.lastSubmitMicros) < candidateMicros) {
        return true;
      }
    }
    return false;
  }

  public boolean hasClient(long clientId) {
    return clients.containsKey(clientId);
  }

  /** Adds an id that is unknown and not obsolete, and raises its client's watermark. */
  Transaction create(TransactionId id, long submitMicros, long watermark) {
    Transaction transaction = new Transaction(id, nextOrdinal++, submitMicros);
    Client client = clients.computeIfAbsent(id.getClientId(), _ -> new Client());
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, submitMicros);
    client.watermark = Math.max(client.watermark, watermark);
    while (!client.finished.isEmpty() && client.hasFinished(client.finished.peek().getSequence())) {
      transactions.remove(client.finished.remove());
    }
    add(transaction);
    return transaction;
  }

  void add(Transaction transaction) {
    transactions.add(transaction);
    unfinished.put(transaction.ordinal, transaction);
  }

  /** Marks a transaction as aborted or settled. */
  void finish(Transaction transaction) {
    transaction.prepare = null;
    transaction.writes = Transaction.NO_WRITES;
    unfinished.remove(transaction.ordinal);
    if (isObsolete(transaction)) {
      transactions.remove(transaction);
    } else {
      requireNonNull(clients.get(transaction.getClientId())).finished.add(transaction);
    }
  }

  void applyFinish(Operation.Finish finish) {
    Client client = clients.get(finish.clientId());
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
    forgetObsolete(client);
  }

  void advanceHorizon(long newHorizonMicros) {
    horizonMicros = Math.max(horizonMicros, newHorizonMicros);
    clients.values().forEach(this::forgetObsolete);
    clients.values().removeIf(client -> client.lastSubmitMicros < horizonMicros);
  }

  private void forgetObsolete(Client client) {
    for (int remaining = client.finished.size(); remaining > 0; remaining--) {
      Transaction transaction = client.finished.remove();
      if (isObsolete(transaction)) {
        transactions.remove(transaction);
      } else {
        client.finished.add(transaction);
      }
    }
  }
}
