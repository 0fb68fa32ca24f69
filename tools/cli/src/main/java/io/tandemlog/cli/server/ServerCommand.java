package io.tandemlog.cli.server;

import io.tandemlog.http.HttpServer;
import io.tandemlog.http.HttpSettings;
import io.tandemlog.server.control.disk.DiskMismatchException;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.server.node.runtime.ThreadNiceness;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(
    name = "server",
    description = {
      "Run one node in the foreground. SIGTERM stops it gracefully.",
      "Each option, such as --data-dir, is also an environment variable (TANDEM_DATA_DIR) and a key of the --config file (data-dir = VALUE), in that order of precedence."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ServerCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ServerOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ProcessLifecycle process = ProcessLifecycle.redirectLogOutput();
    try {
      startNode(process);
      Thread.currentThread().join();
    } finally {
      process.flushLogOutput();
    }
    return ExitCode.OK;
  }

  private void startNode(ProcessLifecycle process) throws IOException {
    ServerOptions merged =
        SettingSources.merge(spec.commandLine().getParseResult(), System.getenv());
    ServerSettings settings = merged.toSettings(Runtime.getRuntime().maxMemory());
    HttpSettings httpSettings = merged.toHttpSettings(Runtime.getRuntime().maxMemory());
    // Shutdown hooks could wait for the failed thread, and state may be half changed.
    Server server =
        Server.start(
            settings,
            failure ->
                process.exitImmediately(
                    failure instanceof DiskMismatchException ? ExitCode.USAGE : ExitCode.SOFTWARE));
    ThreadNiceness.raiseForCompiler(settings.loopCount());
    WarmUp.startWarmUp(server, settings.dataDirectory(), !merged.isWarmUpDisabled);
    HttpServer http;
    try {
      http = httpSettings == null ? null : HttpServer.start(server, httpSettings);
    } catch (IOException e) {
      server.kill();
      throw new IOException(e.getMessage() + "; see --http-listen", e);
    }
    process.addStopHook(
        http == null ? server::close : () -> http.stopWithNode(settings.stopTimeout()),
        settings.stopTimeout());
  }
}
