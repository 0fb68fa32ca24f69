package io.tandemlog.bench.command;

import io.tandemlog.cli.CommandProvider;
import java.util.List;

/** Adds {@code demo} and {@code bench} to the {@code tandem} command. */
public final class BenchCommandProvider implements CommandProvider {
  @Override
  public List<Class<?>> getCommands() {
    return List.of(DemoCommand.class, BenchCommand.class);
  }
}
