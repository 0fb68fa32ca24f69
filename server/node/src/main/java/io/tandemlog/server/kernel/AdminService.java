package io.tandemlog.server.kernel;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Access;

/** Executes administrative commands such as {@code init} and {@code status}. */
public interface AdminService {
  /** The argument that {@link Reply#requestRepeat} adds. */
  String BASE_VERSION = "base_version";

  /** Executes a command. May be called on any loop; {@code reply} is called once, on any loop. */
  void execute(String command, String argumentsJson, Reply reply);

  /** Receives the outcome of a command. */
  interface Reply {
    /** Returns the caller's access, which can be revoked while the command runs. */
    default Access getAccess() {
      return Access.FULL;
    }

    void succeed(String resultJson);

    /**
     * Asks the caller to send the command again with these arguments, which name the version of the
     * state that it changes. A delayed copy has no caller, so it cannot undo a later command.
     */
    void requestRepeat(String argumentsJson);

    void fail(ErrorCode code, String message);
  }
}
