package io.tandemlog.cli;

import java.util.List;

/** A {@link java.util.ServiceLoader} service by which another module adds subcommands. */
public interface CommandProvider {
  /** Returns classes with picocli's {@code Command} annotation, in the order of the help text. */
  List<Class<?>> getCommands();
}
