package io.tandemlog.server.control.command;

/**
 * One reason why a cluster is not healthy.
 *
 * @param cause a phrase in lower case, which is a line of {@code problems} in {@code status}
 * @param nextStep an instruction to the operator, in lower case and without a period
 */
public record Problem(Severity severity, String cause, String nextStep) {
  /** The effect on clients, in ascending order. */
  enum Severity {
    /** Reads and writes go on. */
    DEGRADED,
    /** Some reads or writes are refused. */
    UNAVAILABLE
  }

  public boolean isUnavailable() {
    return severity == Severity.UNAVAILABLE;
  }

  public static Problem ofDegraded(String cause, String nextStep) {
    return new Problem(Severity.DEGRADED, cause, nextStep);
  }

  public static Problem ofUnavailable(String cause, String nextStep) {
    return new Problem(Severity.UNAVAILABLE, cause, nextStep);
  }
}
