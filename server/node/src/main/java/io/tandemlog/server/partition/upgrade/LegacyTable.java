package io.tandemlog.server.partition.upgrade;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a partition remembers. An id is obsolete once its client has promised not
 * to send it again, or once it is older than the horizon. It is then found only by its ordinal,
 * until it has also finished.
 */
final class LegacyTable {
  /** By ordinal. */
  final NavigableMap<Long, LegacyTransaction> unfinished = new TreeMap<>();

  final NavigableMap<Long, Client> clients = new TreeMap<>();
  long horizonMicros = Long.MIN_VALUE;
  long nextOrdinal;

  /** A client's promises, and by sequence its transactions that are not obsolete. */
  static final class Client {
    final NavigableMap<Long, LegacyTransaction> transactions = new TreeMap<>();
    long watermark;
    long finishedBound;
    long[] exceptions = {};
    long lastSubmitMicros = Long.MIN_VALUE;

    boolean hasFinished(long sequence) {
      return sequence < watermark
          || (sequence < finishedBound && Arrays.binarySearch(exceptions, sequence) < 0);
    }

    List<LegacyTransaction> listFinished() {
      return transactions.values().stream()
          .filter(transaction -> transaction.prepare == null)
          .toList();
    }
  }

  @Nullable LegacyTransaction findTransaction(TransactionId id) {
    Client client = clients.get(id.getClientId());
    return client == null ? null : client.transactions.get(id.getSequence());
  }

  /** Returns whether {@code id} is neither known nor obsolete. */
  boolean isNewId(TransactionId id, long submitMicros) {
    Client client = clients.get(id.getClientId());
    return findTransaction(id) == null
        && submitMicros >= horizonMicros
        && (client == null || !client.hasFinished(id.getSequence()));
  }

  /** Adds a new id, and raises its client's watermark. */
  LegacyTransaction createTransaction(TransactionId id, long submitMicros, long watermark) {
    LegacyTransaction transaction = new LegacyTransaction(id, nextOrdinal++, submitMicros);
    Client client = clients.computeIfAbsent(id.getClientId(), _ -> new Client());
    client.lastSubmitMicros = Math.max(client.lastSubmitMicros, submitMicros);
    client.watermark = Math.max(client.watermark, watermark);
    client.transactions.headMap(client.watermark).clear();
    client.transactions.put(id.getSequence(), transaction);
    unfinished.put(transaction.ordinal, transaction);
    return transaction;
  }

  /** Adds an unfinished transaction from a checkpoint, whose clients are restored already. */
  void restoreUnfinished(LegacyTransaction transaction) {
    TransactionId id = transaction.id;
    unfinished.put(transaction.ordinal, transaction);
    if (isNewId(id, transaction.submitMicros)) {
      requireNonNull(clients.get(id.getClientId())).transactions.put(id.getSequence(), transaction);
    }
  }

  void finishTransaction(LegacyTransaction transaction) {
    transaction.prepare = null;
    transaction.writes = List.of();
    unfinished.remove(transaction.ordinal);
  }

  void applyFinish(Finish finish) {
    Client client = clients.get(finish.clientId());
    if (client != null && finish.bound() >= client.finishedBound) {
      client.exceptions =
          Arrays.stream(finish.exceptions())
              .filter(next -> !client.hasFinished(next))
              .sorted()
              .toArray();
      client.finishedBound = finish.bound();
      client.lastSubmitMicros = Math.max(client.lastSubmitMicros, finish.submitMicros());
      removeObsolete(client);
    }
  }

  void advanceHorizon(long newHorizonMicros) {
    horizonMicros = Math.max(horizonMicros, newHorizonMicros);
    clients.values().removeIf(client -> client.lastSubmitMicros < horizonMicros);
    clients.values().forEach(this::removeObsolete);
  }

  private void removeObsolete(Client client) {
    client
        .transactions
        .values()
        .removeIf(
            transaction ->
                client.hasFinished(transaction.id.getSequence())
                    || transaction.submitMicros < horizonMicros);
  }
}
