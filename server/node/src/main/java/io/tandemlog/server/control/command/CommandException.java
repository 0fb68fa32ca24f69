package io.tandemlog.server.control.command;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.AdminService;

/** Refuses an administrative command. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public CommandException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static CommandException ofInvalid(String message) {
    return new CommandException(ErrorCode.INVALID_REQUEST, message);
  }

  public static CommandException ofUnavailable(String message) {
    return new CommandException(ErrorCode.UNAVAILABLE, message);
  }

  /**
   * Runs {@code step}, and sends the refusal that it may throw to {@code reply}. A step follows a
   * wait for other nodes, whose answers may have announced a revocation, so the caller's token is
   * checked again.
   */
  public static void runStep(AdminService.Reply reply, Runnable step) {
    try {
      if (reply.getAccess().mayBeRevoked()) {
        throw ofUnavailable("a token was revoked while the command ran");
      }
      step.run();
    } catch (CommandException e) {
      reply.fail(e.code, String.valueOf(e.getMessage()));
    }
  }
}
