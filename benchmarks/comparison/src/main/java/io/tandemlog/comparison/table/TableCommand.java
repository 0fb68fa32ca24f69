package io.tandemlog.comparison.table;

import io.tandemlog.bench.report.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** Runs each entry once per round, so that a change in the machine's speed affects all alike. */
@Command(
    name = "table",
    description = "Run several systems alternately, and print one line per run.")
public final class TableCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "ENTRY",
      description =
          "'[LABEL=]SYSTEM[@RATE,...] [OPTION ...]'. SYSTEM is kafka, roofline, disk, or the directory of a Tandem checkout. The options are passed to it.")
  private List<String> entryTexts = new ArrayList<>();

  @Option(names = "--workload", description = "The workload file.")
  private Path workloadFile = Path.of("workloads/peak.json");

  @Option(
      names = "--payload-file",
      description = "JSON lines whose text fields replace the workload's random results.")
  private @Nullable Path payloadFile;

  @Option(names = "--rounds", description = "How often each entry runs.")
  private int roundCount = 3;

  @Option(names = "--server-cpus", description = "CPUs to split among the servers.")
  private String serverCpus = "0-11";

  @Option(names = "--client-cpus", description = "CPUs for the load.")
  private String clientCpus = "12-31";

  @Option(
      names = "--output",
      description = "The directory for each run's report and log. Default: a new temporary one.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--touch-gib",
      description =
          "Memory to touch before each run. A virtual machine's first use of a page is slow, which is unfair to a system that uses the page cache.")
  private int touchedGib;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Entry> entries =
        entryTexts.stream().flatMap(text -> Entry.parseEntries(text).stream()).toList();
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("tandem-table-")
            : Files.createDirectories(outputDirectory);
    System.err.println("compare: reports and logs are in " + directory);
    if (payloadFile != null) {
      workloadFile = writeWorkload(workloadFile, payloadFile, directory);
    }
    System.out.println(Row.HEADER.formatLine());
    boolean hasFailure = false;
    for (int round = 1; round <= roundCount; round++) {
      for (int index = 0; index < entries.size(); index++) {
        hasFailure |=
            !runEntry(
                entries.get(index), directory.resolve("round-" + round + "-entry-" + (index + 1)));
      }
    }
    return hasFailure ? 1 : 0;
  }

  /** Writes a copy of {@code source} that has {@code payloads} as its payload_file. */
  static Path writeWorkload(Path source, Path payloads, Path directory) throws IOException {
    ObjectNode workload = Json.MAPPER.readValue(Files.readAllBytes(source), ObjectNode.class);
    workload.put("payload_file", payloads.toAbsolutePath().toString());
    return Files.writeString(directory.resolve("workload.json"), workload.toString());
  }

  /** Prints the run's row if it has a report, and returns whether it passed. */
  private boolean runEntry(Entry entry, Path filePrefix) throws IOException, InterruptedException {
    prepareMachine();
    Path reportFile = Path.of(filePrefix + ".json");
    Path logFile = Path.of(filePrefix + ".log");
    int exitCode =
        runProcess(
            new ProcessBuilder(createCommand(entry))
                .redirectOutput(reportFile.toFile())
                .redirectError(logFile.toFile()));
    String output = Files.readString(reportFile);
    if (entry.runsWorkload() && !output.isBlank()) {
      System.out.println(Row.summarizeReport(entry.label(), output).formatLine());
    } else if (exitCode == 0) {
      System.out.println(Row.summarizeLimit(entry, output).formatLine());
    }
    if (exitCode != 0) {
      System.err.printf(
          "compare: %s exited with code %d: %s%n",
          entry.label(),
          exitCode,
          Files.readAllLines(logFile).reversed().stream().findFirst().orElse(""));
    }
    return exitCode == 0;
  }

  private void prepareMachine() throws IOException, InterruptedException {
    runProcess(new ProcessBuilder("sync"));
    if (touchedGib > 0) {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      runProcess(
          new ProcessBuilder(
                  java,
                  "-Xms" + touchedGib + "g",
                  "-Xmx" + touchedGib + "g",
                  "-XX:+AlwaysPreTouch",
                  "-XX:+UseTransparentHugePages",
                  "-version")
              .redirectError(ProcessBuilder.Redirect.DISCARD));
    }
  }

  private List<String> createCommand(Entry entry) {
    List<String> command = new ArrayList<>();
    if (entry.isTandem()) {
      command.addAll(
          List.of(Path.of(entry.system(), "bin", "tandem").toString(), "bench", "--nodes", "3"));
    } else {
      command.addAll(List.of(System.getProperty("compare.launcher"), entry.system()));
    }
    command.addAll(List.of("--server-cpus", serverCpus, "--client-cpus", clientCpus));
    if (entry.runsWorkload() && !entry.options().contains("--workload")) {
      command.addAll(List.of("--workload", workloadFile.toString()));
    }
    if (entry.rate() != null) {
      command.addAll(List.of("--rate", entry.rate()));
    }
    command.addAll(entry.options());
    return command;
  }

  private static int runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.start();
    Thread stopper = new Thread(process::destroy);
    Runtime.getRuntime().addShutdownHook(stopper);
    int exitCode = process.waitFor();
    Runtime.getRuntime().removeShutdownHook(stopper);
    return exitCode;
  }
}
