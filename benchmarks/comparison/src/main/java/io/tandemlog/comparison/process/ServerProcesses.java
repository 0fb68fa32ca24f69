package io.tandemlog.comparison.process;

import io.tandemlog.bench.run.CpuAffinity;
import io.tandemlog.localcluster.CpuList;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Child JVMs and their data directory. Both are removed on close and when this JVM exits. */
public final class ServerProcesses implements AutoCloseable {
  public static final int NODE_COUNT = 3;

  @Option(names = "--server-cpus", description = "CPUs to split among the servers, such as 0-11.")
  private @Nullable String serverCpus;

  @Option(names = "--client-cpus", description = "CPUs for the load, such as 12-31.")
  private @Nullable String clientCpus;

  @Option(names = "--dir", description = "Where to create the data directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private @Nullable Path directory;

  /** Returns the data directory, and creates it on the first call. */
  public synchronized Path getDirectory() throws IOException {
    if (directory == null) {
      directory = Files.createTempDirectory(parentDirectory, "tandem-compare-");
      Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }
    return directory;
  }

  /** Starts a JVM with this class path on share {@code index} of {@code count} of the CPUs. */
  public Process startJvm(int index, int count, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (serverCpus != null) {
      command.addAll(
          List.of(
              "taskset",
              "--cpu-list",
              CpuList.parse(serverCpus).getShare(index, count).toString()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    processes.add(process);
    return process;
  }

  /** Moves this process to the client CPUs. Call it last, because children inherit the CPUs. */
  public void pinLoad() throws IOException, InterruptedException {
    if (clientCpus != null) {
      CpuAffinity.pinProcess(CpuList.parse(clientCpus));
    }
  }

  @Override
  public synchronized void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try {
      if (directory != null && Files.exists(directory)) {
        LocalCluster.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
