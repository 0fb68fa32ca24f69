package io.tandemlog.bench.workload;

import io.tandemlog.checker.digest.Payloads;
import io.tandemlog.checker.digest.RecordIds;
import io.tandemlog.protocol.Limits;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The seeded exchanges of one client, in order of intended send time. They are computed on demand,
 * so a backlog takes no memory. Not thread-safe.
 */
public final class ExchangeSource {
  private static final long MAX_RESUBMIT_DELAY_MICROS = 2_000_000;
  private static final int MAX_SMALL_RESULT_BYTES = 16 << 10;
  private static final int MAX_RECEIVER_DRAWS = 16;
  private static final int MAX_LINEAR_SEARCH_SLOTS = 16;

  private final Population population;
  private final Workload.Agents agents;
  private final Workload.Transactions transactions;
  private final int clientIndex;
  private final RandomGenerator random;
  private final WeightedSampler senders;
  private final WeightedSampler receiverCounts;
  private final ArrivalProcess arrivals;

  public ExchangeSource(Population population, int clientIndex) {
    this.population = population;
    this.clientIndex = clientIndex;
    agents = population.getWorkload().agents();
    transactions = population.getWorkload().transactions();
    random = population.createClientRandom(clientIndex);
    senders = new WeightedSampler(population.getSenderShares(clientIndex));
    receiverCounts =
        new WeightedSampler(
            transactions.receiverCounts().stream()
                .mapToDouble(Workload.ReceiverCount::weight)
                .toArray());
    arrivals = new ArrivalProcess(population.getWorkload(), senders.getTotalWeight());
  }

  /** Returns the next exchange, or null after the last phase. */
  public @Nullable Exchange createNextExchange() {
    long micros = arrivals.sampleNextMicros(random);
    if (micros == ArrivalProcess.END) {
      return null;
    }
    int appendCount =
        1 + transactions.receiverCounts().get(receiverCounts.sampleIndex(random)).count();
    int[] streams = new int[appendCount];
    int[] lengths = new int[appendCount];
    IntSet usedSlots =
        appendCount > MAX_LINEAR_SEARCH_SLOTS
            ? new IntOpenHashSet(appendCount)
            : new IntArraySet(appendCount);
    int senderSlot = clientIndex + senders.sampleIndex(random) * agents.clientCount();
    usedSlots.add(senderSlot);
    streams[0] = population.getStream(senderSlot, micros);
    lengths[0] = transactions.receiptSize().sampleLength(random);
    int remainingBytes = Limits.MAX_TRANSACTION_BYTES - lengths[0];
    for (int i = 1; i < appendCount; i++) {
      streams[i] = population.getStream(sampleUnusedReceiver(usedSlots, micros), micros);
      int maxLength = remainingBytes - (appendCount - 1 - i) * Payloads.MIN_LENGTH;
      lengths[i] =
          transactions.payloads().hasTexts()
              ? transactions
                  .payloads()
                  .getResultLength(RecordIds.createResultId(micros, clientIndex, false), streams[i])
              : Math.min(transactions.resultSize().sampleLength(random), maxLength);
      remainingBytes -= lengths[i];
    }
    boolean isResubmitted = random.nextDouble() < transactions.duplicateShare();
    long resultId = RecordIds.createResultId(micros, clientIndex, isResubmitted);
    boolean isSmall = appendCount == 2 && lengths[1] <= MAX_SMALL_RESULT_BYTES;
    return new Exchange(
        isSmall ? resultId : RecordIds.markLarge(resultId),
        streams,
        lengths,
        isResubmitted ? random.nextLong(MAX_RESUBMIT_DELAY_MICROS) : 0);
  }

  private int sampleUnusedReceiver(IntSet usedSlots, long micros) {
    // A steep distribution may have fewer likely receivers than the transaction needs.
    for (int drawCount = 0; ; drawCount++) {
      int slot =
          drawCount < MAX_RECEIVER_DRAWS
              ? population.sampleReceiverSlot(random, micros)
              : random.nextInt(agents.count());
      if (usedSlots.add(slot)) {
        return slot;
      }
    }
  }
}
