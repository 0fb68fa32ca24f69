package io.tandemlog.comparison.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One system at one offered rate.
 *
 * @param system a subcommand of {@code bin/compare}, or the directory of a Tandem checkout
 * @param rate exchanges per second, or null for the system's default
 */
record Entry(String label, String system, @Nullable String rate, List<String> options) {
  private static final Set<String> SUBCOMMANDS = Set.of("kafka", "roofline", "disk");

  /** Parses {@code [LABEL=]SYSTEM[@RATE,...] [OPTION ...]} into one entry per rate. */
  static List<Entry> parseEntries(String text) {
    List<String> words = List.of(text.strip().split("\\s+", -1));
    String[] nameAndRates = words.getFirst().split("@", 2);
    String[] labelAndSystem = nameAndRates[0].split("=", 2);
    String system = labelAndSystem[labelAndSystem.length - 1];
    if (!SUBCOMMANDS.contains(system) && !Files.isExecutable(Path.of(system, "bin", "tandem"))) {
      throw new IllegalArgumentException(
          "'" + system + "' is neither kafka, roofline, disk nor a directory with bin/tandem");
    }
    List<String> options = words.subList(1, words.size());
    return nameAndRates.length == 1
        ? List.of(new Entry(labelAndSystem[0], system, null, options))
        : Arrays.stream(nameAndRates[1].split(",", -1))
            .map(rate -> new Entry(labelAndSystem[0], system, rate, options))
            .toList();
  }

  boolean isTandem() {
    return !SUBCOMMANDS.contains(system);
  }

  /** Returns whether the system runs a workload and prints the benchmark's report. */
  boolean runsWorkload() {
    return isTandem() || system.equals("kafka");
  }
}
