package io.tandemlog.server.kernel;

/** How much CPU a node can spend on shorter intervals of its {@link Cycle}, in ascending order. */
public enum Headroom {
  /** The machine is full, or its load is not known. */
  NONE(1, 1),
  LOW(2, 1),
  HIGH(4, 2);

  /** Iterations and syncs take at most their full intervals divided by this. */
  final int intervalDivisor;

  /** Multiplies the budget of packets. A packet costs its receiver too, so this rises last. */
  final int packetFactor;

  Headroom(int intervalDivisor, int packetFactor) {
    this.intervalDivisor = intervalDivisor;
    this.packetFactor = packetFactor;
  }
}
