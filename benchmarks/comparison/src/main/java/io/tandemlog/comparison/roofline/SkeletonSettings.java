package io.tandemlog.comparison.roofline;

/**
 * The settings that the load and the nodes share. Loop L of each node is connected to loop L of the
 * others and to load thread L, so no frame changes threads.
 *
 * @param clientCount the client connections of one loop
 */
record SkeletonSettings(
    int basePort,
    int loopCount,
    int clientCount,
    long tickNanos,
    long syncIntervalNanos,
    long fileBytes) {
  /** The payload that one load thread may have in flight. It bounds every output buffer. */
  static final int WINDOW_BYTES = 8 << 20;

  int getPort(int nodeIndex, int loopIndex) {
    return basePort + nodeIndex * loopCount + loopIndex;
  }
}
