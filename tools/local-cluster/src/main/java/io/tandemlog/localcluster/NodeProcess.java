package io.tandemlog.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's directory and the process that serves it, whoever started it. Thread-safe. */
final class NodeProcess {
  private static final int LOG_TAIL_BYTES = 4096;
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private volatile @Nullable Process child;
  private volatile long logStartOffset;

  /** Describes the node in {@code directory}, which must be a real path. */
  NodeProcess(Path directory) {
    this.directory = directory;
  }

  String getName() {
    return directory.getFileName().toString();
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  /** Starts {@code command}, which must have the data directory as one of its arguments. */
  synchronized void start(List<String> command) throws IOException {
    Files.createDirectories(getDataDirectory());
    File logFile = getLogFile().toFile();
    logStartOffset = logFile.length();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile))
            .redirectErrorStream(true);
    // By default glibc keeps up to eight arenas per CPU of the machine in each process.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    // These configure clients here, and a node would take them for its own settings.
    builder
        .environment()
        .keySet()
        .removeAll(Set.of("TANDEM_TLS_CA", "TANDEM_SECRET_FILE", "TANDEM_TOKEN"));
    Process process = builder.start();
    child = process;
    Files.writeString(getPidFile(), process.pid() + "\n");
  }

  /**
   * Returns the running process. The pid file counts only if that process's arguments name this
   * node's data directory, because the pid may have been reused.
   */
  Optional<ProcessHandle> findProcess() {
    Process process = child;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    try {
      long pid = Long.parseLong(Files.readString(getPidFile()).strip());
      // The handle is taken first: it signals only a process with the start time that it recorded.
      Optional<ProcessHandle> handle = ProcessHandle.of(pid);
      List<String> arguments = List.of(readProcFile(pid, "cmdline").split("\0", -1));
      boolean isThisNode =
          arguments.contains(NodeCommand.MAIN_CLASS)
              && arguments.contains(getDataDirectory().toString());
      return isThisNode ? handle : Optional.empty();
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends the signal {@code signalName}, such as STOP, if the node is running. */
  void sendSignal(String signalName) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isEmpty()) {
      return;
    }
    String pid = Long.toString(process.get().pid());
    int exitCode =
        new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, pid)
            .redirectError(Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0 && isRunning()) {
      throw new IOException("cannot send SIG" + signalName + " to " + getName() + ", pid " + pid);
    }
  }

  /** Sends SIGKILL, and waits until the process has released its ports and file locks. */
  synchronized void kill() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      process.get().destroyForcibly();
      if (!awaitExit(process.get(), System.nanoTime() + KILL_TIMEOUT.toNanos())) {
        throw new IOException(
            getName() + " did not exit after SIGKILL, pid " + process.get().pid());
      }
    }
    child = null;
    Files.deleteIfExists(getPidFile());
  }

  /** Returns whether {@code process} has exited by {@code deadlineNanos}. */
  static boolean awaitExit(ProcessHandle process, long deadlineNanos) throws InterruptedException {
    while (process.isAlive() && !isZombie(process.pid())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(5);
    }
    return true;
  }

  /** A container's first process may never reap. A zombie with other threads still holds files. */
  private static boolean isZombie(long pid) {
    try {
      String status = readProcFile(pid, "status");
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException e) {
      return true;
    }
  }

  private static String readProcFile(long pid, String name) throws IOException {
    return new String(Files.readAllBytes(Path.of("/proc", Long.toString(pid), name)), UTF_8);
  }

  boolean hasData() throws IOException {
    if (!Files.isDirectory(getDataDirectory())) {
      return false;
    }
    try (Stream<Path> entries = Files.list(getDataDirectory())) {
      return entries.findAny().isPresent();
    }
  }

  /** Returns an error that quotes the end of what the node's latest process has logged. */
  IOException createFailure(String problem) throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(Math.max(logStartOffset, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      String tail = new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8).strip();
      return new IOException(
          "%s %s. The end of %s:%n%s"
              .formatted(getName(), problem, getLogFile(), tail.indent(2).stripTrailing()));
    }
  }
}
