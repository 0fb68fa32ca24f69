package io.tandemlog.checker.history;

import java.util.List;

/** Checks a {@link History}. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Returns every violation, with contradictions between records first.
   *
   * @param finalRead a finished read, from the earliest offset, of every stream in the history. It
   *     started after the last transaction was decided, and follows had time to reach its end.
   */
  public static List<Violation> findViolations(History history, Request finalRead) {
    Model model = new Model(history, finalRead.states);
    new OrderChecks(model).checkAll();
    new OutcomeChecks(model).checkAll();
    new ReadChecks(model).checkAll();
    for (History.ConnectionCount entry : history.connectionCounts) {
      if (entry.count() > 1) {
        model.report(Violation.Kind.TOO_MANY_CONNECTIONS, "%s", entry);
      }
    }
    return model.violations;
  }
}
