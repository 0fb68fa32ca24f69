package io.tandemlog.server.kernel;

/** How much CPU a node can spend on shorter intervals of its {@link Cycle}, in ascending order. */
public enum Headroom {
  /** The machine is full, or its load is not known. */
  NONE,

  /** Iterations and syncs take at most half of their full intervals. */
  LOW,

  /** They take at most a quarter, and seals and holds at most half. */
  HIGH;

  /** Returns by how much the intervals of iterations and syncs are at least shortened. */
  int getDivisor() {
    return switch (this) {
      case NONE -> 1;
      case LOW -> 2;
      case HIGH -> 4;
    };
  }
}
