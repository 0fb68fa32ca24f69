package io.tandemlog.bench.follows;

import io.tandemlog.bench.resources.ProcessFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of one JVM or the sum of several, in bytes.
 *
 * @param heapBytes the objects that survive a full collection
 * @param directBytes direct buffers, whichever API allocated them; 0 without native memory tracking
 */
record ProcessMemory(long heapBytes, long directBytes, long rssBytes) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +[0-9]+ +([0-9]+)");
  private static final Pattern DIRECT_MEMORY =
      Pattern.compile("- +Other \\(reserved=[0-9]+, committed=([0-9]+)");

  /** Runs a full collection in the JVM {@code pid}, and measures it. */
  static ProcessMemory measureProcess(long pid) throws IOException, InterruptedException {
    long rssBytes = ProcessFiles.readRssBytes(pid);
    Matcher heap = HISTOGRAM_TOTAL.matcher(runDiagnosticCommand(pid, "GC.class_histogram"));
    if (!heap.find()) {
      throw new IOException("the class histogram of process " + pid + " has no total");
    }
    Matcher direct = DIRECT_MEMORY.matcher(runDiagnosticCommand(pid, "VM.native_memory scale=1"));
    return new ProcessMemory(
        Long.parseLong(heap.group(1)),
        direct.find() ? Long.parseLong(direct.group(1)) : 0,
        rssBytes);
  }

  ProcessMemory add(ProcessMemory other) {
    return new ProcessMemory(
        heapBytes + other.heapBytes, directBytes + other.directBytes, rssBytes + other.rssBytes);
  }

  private static String runDiagnosticCommand(long pid, String command)
      throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    // A pipe would deadlock on this JVM, whose threads are stopped while the histogram is written.
    Path outputFile = Files.createTempFile("tandem-jcmd-", ".txt");
    try {
      Process process =
          new ProcessBuilder(jcmd, Long.toString(pid), command)
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
      int exitCode = process.waitFor();
      String output = Files.readString(outputFile);
      if (exitCode != 0) {
        throw new IOException("jcmd %d %s failed: %s".formatted(pid, command, output.strip()));
      }
      return output;
    } finally {
      Files.delete(outputFile);
    }
  }
}
