package io.tandemlog.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws the node faults of a soak run from a seed. */
public final class RandomFaults {
  private static final long MIN_GAP_MICROS = 5_000_000;
  private static final long MAX_GAP_MICROS = 15_000_000;
  private static final long MIN_DURATION_MICROS = 500_000;
  private static final long MAX_DURATION_MICROS = 6_000_000;
  private static final double MULTI_NODE_SHARE = 0.25;

  // Each round of faults is a permutation of these. Faults that need a rebuild are the rarest.
  private static final List<Fault.Action> ACTIONS =
      List.of(
          Fault.Action.KILL,
          Fault.Action.KILL,
          Fault.Action.KILL,
          Fault.Action.STOP,
          Fault.Action.STOP,
          Fault.Action.PAUSE,
          Fault.Action.PAUSE,
          Fault.Action.PAUSE,
          Fault.Action.ISOLATE,
          Fault.Action.ISOLATE,
          Fault.Action.WIPE,
          Fault.Action.ROLLBACK,
          Fault.Action.CORRUPT);

  private static final List<Fault.Target> TARGETS =
      List.of(Fault.Target.RANDOM, Fault.Target.BUSIEST, Fault.Target.CONTROLLER);

  private RandomFaults() {}

  /** Returns {@code workload} with further faults, which do not overlap each other. */
  public static Workload addRandomFaults(Workload workload, long seed, int nodeCount) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Fault> faults = new ArrayList<>(workload.faults());
    List<Fault.Action> round = new ArrayList<>();
    long startMicros = random.nextLong(MIN_GAP_MICROS, MAX_GAP_MICROS);
    while (startMicros + MAX_DURATION_MICROS < workload.getDurationMicros()) {
      if (round.isEmpty()) {
        round.addAll(ACTIONS);
      }
      Fault.Action action = round.remove(random.nextInt(round.size()));
      boolean isMultiNode = !action.destroysData() && random.nextDouble() < MULTI_NODE_SHARE;
      Fault fault =
          new Fault(
              startMicros,
              random.nextLong(MIN_DURATION_MICROS, MAX_DURATION_MICROS),
              action,
              TARGETS.get(random.nextInt(TARGETS.size())),
              isMultiNode ? 1 + random.nextInt(nodeCount) : 1,
              0,
              0,
              true);
      faults.add(fault);
      startMicros = fault.getEndMicros() + random.nextLong(MIN_GAP_MICROS, MAX_GAP_MICROS);
    }
    return workload.withFaults(List.copyOf(faults));
  }
}
