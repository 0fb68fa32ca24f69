package io.tandemlog.server.core;

import io.tandemlog.protocol.ErrorCode;

/** Executes administrative commands such as {@code init} and {@code status}. */
public interface AdminService {
  /** Executes a command. May be called on any loop; {@code reply} is called once, on any loop. */
  void execute(String command, String argumentsJson, Reply reply);

  /** Receives the outcome of a command. */
  interface Reply {
    void succeed(String resultJson);

    void fail(ErrorCode code, String message);
  }
}
