package io.tandemlog.server.control.status;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService.Reply;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The callers of one status round. */
final class StatusRound {

  private final Map<Supplier<StatusEvaluator>, List<Reply>> repliesByQuery = new LinkedHashMap<>();
  private int callerCount;
  private ReportScope scope = ReportScope.BASIC;

  void addCaller(Reply reply, ReportScope callerScope, Supplier<StatusEvaluator> query) {
    repliesByQuery.computeIfAbsent(query, _ -> new ArrayList<>()).add(reply);
    callerCount++;
    scope = scope.union(callerScope);
  }

  int getCallerCount() {
    return callerCount;
  }

  ReportScope getScope() {
    return scope;
  }

  /** Evaluates each query once, on a worker. {@code reports} must not change after this call. */
  void answerCallers(
      NodeLoop loop,
      ClusterMetadata metadata,
      Map<Integer, NodeReport> reports,
      Runnable onEvaluated) {
    List<StatusEvaluator> evaluators = repliesByQuery.keySet().stream().map(Supplier::get).toList();
    List<List<Reply>> replies = List.copyOf(repliesByQuery.values());
    loop.runComputation(
        () -> {
          ClusterStatus status = new ClusterStatus(metadata, reports);
          return evaluators.stream().map(evaluator -> runEvaluator(evaluator, status)).toList();
        },
        actions -> {
          for (int i = 0; i < actions.size(); i++) {
            Action action = actions.get(i);
            replies
                .get(i)
                .forEach(reply -> CommandException.runStep(reply, () -> action.run(reply)));
          }
          onEvaluated.run();
        });
  }

  private static Action runEvaluator(StatusEvaluator evaluator, ClusterStatus status) {
    try {
      return evaluator.evaluateStatus(status);
    } catch (CommandException e) {
      return _ -> {
        throw e;
      };
    }
  }
}
