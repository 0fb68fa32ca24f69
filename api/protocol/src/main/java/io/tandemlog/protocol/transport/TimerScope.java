package io.tandemlog.protocol.transport;

import java.util.ArrayList;
import java.util.List;

/** The timers of one term or connection, which end with it. Only its loop uses it. */
public final class TimerScope {
  private final EventLoop loop;
  private final List<Timer> timers = new ArrayList<>();
  private boolean isClosed;

  public TimerScope(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a timer that the scope keeps until it closes, so callers create few and reuse them. */
  public Timer createTimer(Runnable action) {
    Timer timer = new Timer(loop, action);
    if (isClosed) {
      timer.close();
    } else {
      timers.add(timer);
    }
    return timer;
  }

  /** Closes all timers, also those that are created later. */
  public void close() {
    isClosed = true;
    timers.forEach(Timer::close);
    timers.clear();
  }
}
