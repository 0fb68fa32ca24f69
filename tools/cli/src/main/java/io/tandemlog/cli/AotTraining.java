package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.Console;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * The run from which the build creates the AOT cache. It loads the classes of the client commands
 * by running them against a socket of its own, which never answers.
 */
public final class AotTraining {
  private static final String TRANSACTION_LINE =
      "{\"appends\":[{\"stream\":\"a\",\"data\":\"x\"}],\"idempotency_key\":\"k\"}\n";
  private static final List<String> COMMANDS =
      List.of("status", "append a x", "commit", "read a", "follow a", "stat a", "streams");

  private AotTraining() {}

  public static void main(String[] arguments) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      String options = " --timeout 30ms --servers 127.0.0.1:" + socket.getLocalPort();
      COMMANDS.forEach(command -> runCommand(command + options));
    }
    runCommand("--help");
    runCommand("cluster start --help");
    System.out.println(JsonMapper.shared().readTree(TRANSACTION_LINE));
    System.exit(0);
  }

  private static void runCommand(String commandLine) {
    Console console =
        new Console(
            new ByteArrayInputStream(TRANSACTION_LINE.getBytes(UTF_8)),
            System.out,
            new PrintWriter(System.err, true, UTF_8),
            false);
    TandemCommand.execute(console, commandLine.split(" ", -1));
  }
}
