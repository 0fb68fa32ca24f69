package io.tandemlog.server.kernel;

/** How much CPU a node can spend on shorter intervals of its {@link Cycle}, in ascending order. */
public enum Headroom {
  /** The machine is full, or its load is not known. */
  NONE(1, 1, 1),
  LOW(2, 4, 2),
  HIGH(4, 4, 2);

  // Each interval is at most its full length divided by these.
  final int iterationDivisor;
  final int syncDivisor;
  final int holdDivisor;

  Headroom(int iterationDivisor, int syncDivisor, int holdDivisor) {
    this.iterationDivisor = iterationDivisor;
    this.syncDivisor = syncDivisor;
    this.holdDivisor = holdDivisor;
  }
}
