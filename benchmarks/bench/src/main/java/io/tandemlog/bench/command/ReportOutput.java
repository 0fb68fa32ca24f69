package io.tandemlog.bench.command;

import io.tandemlog.bench.report.Report;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The option and the code that print a report. */
final class ReportOutput {
  @Option(names = "--report", paramLabel = "FILE", description = "Also write the report to FILE.")
  private @Nullable Path reportFile;

  /** Fails before a run, rather than after it, if the report cannot be written. */
  void checkWritable() {
    checkWritable("--report", reportFile);
  }

  static void checkWritable(String optionName, @Nullable Path file) {
    if (file == null) {
      return;
    }
    Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    boolean isWritable =
        Files.exists(file)
            ? Files.isWritable(file) && !Files.isDirectory(file)
            : Files.isDirectory(directory) && Files.isWritable(directory);
    if (!isWritable) {
      throw new BadInputException(optionName + " " + file + " is not a writable file");
    }
  }

  /** Prints {@code report} and its problems, and returns the exit code. */
  int printReport(Report report, Console console) throws IOException {
    String json = report.formatJson();
    try {
      if (reportFile != null) {
        Files.writeString(reportFile, json + "\n");
      }
    } finally {
      console.printResult(json);
    }
    report.getProblems().forEach(console::printNotice);
    return report.getProblems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
