package io.tandemlog.bench.workload;

import io.tandemlog.checker.digest.Hashes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Maps agents to streams, clients and ranks. It is an immutable function of the workload, so every
 * machine computes the same one.
 *
 * <p>An agent occupies a <i>slot</i>, which fixes its client and its popularity. Slots are given to
 * new agents in turn, so stream {@code s} has slot {@code s % agents} and replaces stream {@code s
 * - agents}.
 */
public final class Population {
  private enum SeedUse {
    SENDER_RANKING,
    RECEIVER_RANKING,
    OBSERVER_SELECTION,
    CLIENT_TRAFFIC
  }

  private final Workload workload;
  private final Workload.Agents agents;
  private final int streamCount;
  private final double[] senderWeightsBySlot;
  private final double totalSenderWeight;
  private final WeightedSampler receiverRanks;

  public Population(Workload workload) {
    this.workload = workload;
    agents = workload.agents();
    streamCount = agents.count() + getReplacementCount(workload.getDurationMicros() - 1);
    double[] senderWeights = computeZipfWeights(agents.sender().exponent());
    Permutation senderRanking = createPermutation(SeedUse.SENDER_RANKING, 0);
    senderWeightsBySlot = new double[agents.count()];
    for (int rank = 0; rank < senderWeights.length; rank++) {
      senderWeightsBySlot[senderRanking.getValue(rank)] = senderWeights[rank];
    }
    totalSenderWeight = Arrays.stream(senderWeights).sum();
    receiverRanks = new WeightedSampler(computeZipfWeights(agents.receiver().exponent()));
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Returns the number of streams in the whole run, those of new agents included. */
  public int getStreamCount() {
    return streamCount;
  }

  public int getClientIndex(int stream) {
    return stream % agents.count() % agents.clientCount();
  }

  /** Returns how many agents have been replaced by the time {@code micros}. */
  public int getReplacementCount(long micros) {
    return (int) (agents.newAgentsPerSecond() * (double) micros / Workload.MICROS_PER_SECOND);
  }

  /** Returns the streams that one observer follows. They repeat if it has more than exist. */
  public int[] selectObservedStreams(Workload.ObserverGroup group, int observerIndex) {
    Permutation order =
        group.selectsHottest()
            ? getReceiverRanking(group.startMicros())
            : createPermutation(SeedUse.OBSERVER_SELECTION, observerIndex);
    long micros = Math.min(group.startMicros(), workload.getDurationMicros() - 1);
    return IntStream.range(0, group.followCount())
        .map(index -> getStream(order.getValue(index % agents.count()), micros))
        .toArray();
  }

  int getStream(int slot, long micros) {
    int lastStream = agents.count() - 1 + getReplacementCount(micros);
    return slot + (lastStream - slot) / agents.count() * agents.count();
  }

  /** Returns the shares of all exchanges that a client's slots send, in ascending slot order. */
  double[] getSenderShares(int clientIndex) {
    return IntStream.iterate(
            clientIndex, slot -> slot < agents.count(), slot -> slot + agents.clientCount())
        .mapToDouble(slot -> senderWeightsBySlot[slot] / totalSenderWeight)
        .toArray();
  }

  int sampleReceiverSlot(RandomGenerator random, long micros) {
    Workload.Popularity receiver = agents.receiver();
    int rank =
        random.nextDouble() < receiver.hotShare()
            ? random.nextInt(receiver.hotStreamCount())
            : receiverRanks.sampleIndex(random);
    return getReceiverRanking(micros).getValue(rank);
  }

  RandomGenerator createClientRandom(int clientIndex) {
    return new SplittableRandom(deriveSeed(SeedUse.CLIENT_TRAFFIC, clientIndex));
  }

  private Permutation getReceiverRanking(long micros) {
    long intervalMicros = agents.receiver().reshuffleMicros();
    return createPermutation(
        SeedUse.RECEIVER_RANKING, intervalMicros == 0 ? 0 : micros / intervalMicros);
  }

  private Permutation createPermutation(SeedUse use, long index) {
    return new Permutation(agents.count(), deriveSeed(use, index));
  }

  private long deriveSeed(SeedUse use, long index) {
    return Hashes.combine(Hashes.combine(workload.seed(), use.name().hashCode()), index);
  }

  private double[] computeZipfWeights(double exponent) {
    return IntStream.rangeClosed(1, agents.count())
        .mapToDouble(rank -> Math.pow(rank, -exponent))
        .toArray();
  }
}
