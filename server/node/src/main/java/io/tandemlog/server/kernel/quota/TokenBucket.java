package io.tandemlog.server.kernel.quota;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Holds at most one second of its rate. Its user admits any amount while the balance is positive,
 * and repays the debt, so the largest transaction passes the smallest quota. Thread-safe.
 */
public final class TokenBucket {
  private final AtomicReference<State> state;

  private record State(double ratePerSecond, double balance, long lastNanos) {
    double computeBalance(long nowNanos) {
      double refilled = balance + ratePerSecond * (nowNanos - lastNanos) / 1e9;
      return Math.max(balance, Math.min(ratePerSecond, refilled));
    }

    /** {@code nowNanos} is a loop's cached time, and so may precede another loop's. */
    State takeTokens(double amount, long nowNanos) {
      return new State(
          ratePerSecond,
          computeBalance(nowNanos) - amount,
          nowNanos - lastNanos > 0 ? nowNanos : lastNanos);
    }
  }

  /** Creates a full bucket. */
  public TokenBucket(double ratePerSecond, long nowNanos) {
    state = new AtomicReference<>(new State(ratePerSecond, ratePerSecond, nowNanos));
  }

  /** {@code balance} may exceed one second of the rate, until it is spent. */
  void resetBalance(double ratePerSecond, double balance, long nowNanos) {
    state.set(new State(ratePerSecond, balance, nowNanos));
  }

  public double getBalance(long nowNanos) {
    return requireNonNull(state.get()).computeBalance(nowNanos);
  }

  /** Takes {@code amount} and returns true if the balance is positive. */
  boolean tryTakeTokens(double amount, long nowNanos) {
    boolean isAllowed = getBalance(nowNanos) > 0;
    if (isAllowed) {
      takeTokens(amount, nowNanos);
    }
    return isAllowed;
  }

  public void takeTokens(double amount, long nowNanos) {
    state.updateAndGet(current -> current.takeTokens(amount, nowNanos));
  }
}
