package io.tandemlog.server.control.command;

import io.tandemlog.server.kernel.AdminService;

/** Executes administrative commands on loop 0. */
public interface CommandHandler {
  /** Calls {@code reply} once, now or later, or throws {@link CommandException}. */
  void executeCommand(String command, JsonObject arguments, AdminService.Reply reply);
}
