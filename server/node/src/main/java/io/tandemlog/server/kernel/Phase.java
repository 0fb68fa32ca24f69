package io.tandemlog.server.kernel;

/** The steps of a cycle after its input has been received, in order. See {@link LoopScheduler}. */
public enum Phase {
  /** State machines act on the cycle's input. It also runs after each of the next two phases. */
  HANDLE(Pace.IMMEDIATE),

  /** The node handles its messages to itself. */
  LOCAL_MESSAGES(Pace.IMMEDIATE),

  /** Leaders append their entries to the log. */
  SEAL(Pace.ENTRY),

  /** The log's writer is asked for a sync. */
  SYNC(Pace.SYNC),

  /** Connections write their output. */
  FLUSH(Pace.IMMEDIATE);

  final Pace defaultPace;

  Phase(Pace defaultPace) {
    this.defaultPace = defaultPace;
  }
}
