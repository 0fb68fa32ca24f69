package io.tandemlog.server.kernel.quota;

/** A sum whose terms decay exponentially, so that it is proportional to their recent rate. */
public final class DecayingSum {
  private static final double TIME_CONSTANT_SECONDS = 0.5;

  private double sum;
  private long lastNanos;

  /** Returns the new sum. */
  public double addAmount(double amount, long nowNanos) {
    if (sum > 0) {
      sum *= StrictMath.exp(-Math.max(0, nowNanos - lastNanos) / 1e9 / TIME_CONSTANT_SECONDS);
    }
    lastNanos = nowNanos;
    sum += amount;
    return sum;
  }

  public double computeRatePerSecond(long nowNanos) {
    return addAmount(0, nowNanos) / TIME_CONSTANT_SECONDS;
  }
}
