package io.tandemlog.cli.server;

import io.tandemlog.server.node.runtime.ServerSettings;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/** Gives tests in other packages the settings that the {@code server} command would use. */
public final class ParsedSettings {
  private ParsedSettings() {}

  public static ServerSettings parseArguments(List<String> arguments) {
    CommandLine parser = new CommandLine(new ServerCommand());
    return SettingSources.merge(parser.parseArgs(arguments.toArray(String[]::new)), Map.of())
        .toSettings(128 << 20);
  }
}
