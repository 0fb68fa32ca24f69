package io.tandemlog.server.control.status;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.AdminService;

/** The part of a command that runs on a worker, once a status round has ended. */
public interface StatusEvaluator {
  /**
   * Must read no state of a loop, and leave every effect to the returned action.
   *
   * @throws CommandException to refuse the command
   */
  Action evaluateStatus(ClusterStatus status);

  /** Runs on loop 0, once for each caller. It may throw {@link CommandException}. */
  interface Action {
    void run(AdminService.Reply reply);

    /**
     * Renders {@code result} on the calling thread, and returns the action that replies with it.
     */
    static Action ofResult(JsonObject result) {
      String json = result.toString();
      return reply -> reply.succeed(json);
    }
  }
}
