package io.tandemlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a command in a JVM of its own, for tests that need real pipes. */
final class CommandProcess {
  private CommandProcess() {}

  static Process startCommand(String... arguments) throws IOException {
    return new ProcessBuilder(createCommandLine(arguments)).start();
  }

  static List<String> createCommandLine(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("@src/main/jvm/client-jvm.options", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(TandemCommand.class.getName());
    command.addAll(List.of(arguments));
    return command;
  }
}
