package io.tandemlog.simulator.workload;

import io.tandemlog.checker.history.Content;
import io.tandemlog.client.Transaction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The transactions of one sender that a client has accepted, and that have no definite answer. */
final class SenderBacklog {
  /** In the order of their first accepted calls. */
  final Map<Transaction, Content> transactions = new LinkedHashMap<>();

  boolean isResumeScheduled;

  /** Passes the transactions that the client no longer holds to {@code committer}, in order. */
  void resubmitDropped(BiConsumer<Content, Transaction> committer) {
    new LinkedHashMap<>(transactions)
        .forEach(
            (transaction, content) -> {
              if (!transaction.isPending()) {
                committer.accept(content, transaction);
              }
            });
  }
}
