package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.CacheWarmer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows of one client: its promises, and its transactions that are not obsolete.
 * Sequences arrive in order and become obsolete in order, so a sorted array serves as the index.
 */
final class ClientHistory implements CacheWarmer.Source {
  long watermark;
  long finishedBound;
  long[] exceptions = Transaction.NO_OFFSETS;
  long lastSubmitMicros = Long.MIN_VALUE;

  private long[] sequences = new long[4];
  private @Nullable Transaction[] transactions = new Transaction[4];
  private int head;
  private int tail;

  /** Returns whether the client has promised not to send {@code sequence} again. */
  boolean hasFinished(long sequence) {
    return sequence < watermark
        || (sequence < finishedBound && Arrays.binarySearch(exceptions, sequence) < 0);
  }

  @Nullable Transaction find(long sequence) {
    int index = search(sequence);
    return index >= 0 ? transactions[index] : null;
  }

  /** Returns the transactions in order of sequence. */
  List<Transaction> listTransactions() {
    List<Transaction> list = new ArrayList<>(tail - head);
    for (int i = head; i < tail; i++) {
      list.add(requireNonNull(transactions[i]));
    }
    return list;
  }

  long getOldestSubmitMicros() {
    return head == tail ? lastSubmitMicros : requireNonNull(transactions[head]).submitMicros;
  }

  /** Adds a transaction whose sequence is absent. */
  void add(Transaction transaction) {
    if (tail == sequences.length) {
      reallocate();
    }
    int index = -1 - search(transaction.getSequence());
    if (index < tail) {
      System.arraycopy(sequences, index, sequences, index + 1, tail - index);
      System.arraycopy(transactions, index, transactions, index + 1, tail - index);
    }
    sequences[index] = transaction.getSequence();
    transactions[index] = transaction;
    tail++;
  }

  void raiseWatermark(long newWatermark) {
    watermark = Math.max(watermark, newWatermark);
    while (head < tail && sequences[head] < watermark) {
      transactions[head++] = null;
    }
    if (head == tail) {
      head = 0;
      tail = 0;
    }
  }

  /** Drops the transactions that a new bound or {@code horizonMicros} has made obsolete. */
  void removeObsolete(long horizonMicros) {
    int end = head;
    for (int i = head; i < tail; i++) {
      if (!hasFinished(sequences[i])
          && requireNonNull(transactions[i]).submitMicros >= horizonMicros) {
        sequences[end] = sequences[i];
        transactions[end++] = transactions[i];
      }
    }
    Arrays.fill(transactions, end, tail, null);
    tail = end;
    reallocate();
  }

  private int search(long sequence) {
    return head == tail || sequence > sequences[tail - 1]
        ? -1 - tail
        : Arrays.binarySearch(sequences, head, tail, sequence);
  }

  /** Moves the elements to the front, and leaves as much room again. */
  private void reallocate() {
    int count = tail - head;
    int capacity = Math.max(4, 2 * count);
    if (capacity <= sequences.length && capacity >= sequences.length / 8) {
      System.arraycopy(sequences, head, sequences, 0, count);
      System.arraycopy(transactions, head, transactions, 0, count);
      Arrays.fill(transactions, count, tail, null);
    } else {
      sequences = Arrays.copyOfRange(sequences, head, head + capacity);
      transactions = Arrays.copyOfRange(transactions, head, head + capacity);
    }
    head = 0;
    tail = count;
  }

  @Override
  public void addReferences(CacheWarmer warmer) {
    warmer.consume(sequences[Math.max(0, tail - 1)]);
    warmer.addLeaf(transactions);
  }
}
