package io.tandemlog.server.control.command;

import io.tandemlog.server.kernel.AdminService;

/** Executes administrative commands. */
public interface CommandHandler {
  /** Calls {@code reply} once, now or later, or throws {@link CommandException}. */
  void executeCommand(String command, JsonObject arguments, AdminService.Reply reply);
}
