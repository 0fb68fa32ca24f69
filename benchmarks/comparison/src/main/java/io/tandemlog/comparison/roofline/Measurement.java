package io.tandemlog.comparison.roofline;

import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.resources.ProcessFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** Samples the servers' CPU time and disk writes in windows of 5 s. */
final class Measurement {
  private static final int WINDOW_SECONDS = 5;

  private record Sample(long nanos, double cpuSeconds, long diskBytes, long exchangeCount) {}

  @Option(names = "--seconds", description = "The duration after the warmup.")
  private int durationSeconds = 30;

  @Option(names = "--warmup-seconds", description = "The duration that is not measured.")
  private int warmupSeconds = 5;

  @Option(
      names = "--file-mib",
      description = "The size after which each process overwrites its file.")
  private long fileMib = 4096;

  long getFileBytes() {
    return fileMib << 20;
  }

  /** Prints one JSON line per window, and one for the total. */
  void printWindows(List<Process> servers, @Nullable LongAdder exchangeCount)
      throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(warmupSeconds));
    Sample first = takeSample(servers, exchangeCount);
    Sample previous = first;
    for (int second = 0; second < durationSeconds; second += WINDOW_SECONDS) {
      Thread.sleep(Duration.ofSeconds(WINDOW_SECONDS));
      Sample sample = takeSample(servers, exchangeCount);
      printInterval(second + " s", previous, sample);
      previous = sample;
    }
    printInterval("total", first, previous);
  }

  private static Sample takeSample(List<Process> servers, @Nullable LongAdder exchangeCount)
      throws IOException {
    double cpuSeconds = 0;
    long diskBytes = 0;
    for (Process server : servers) {
      if (!server.isAlive()) {
        throw new IOException(
            "process " + server.pid() + " exited with code " + server.exitValue());
      }
      cpuSeconds += ProcessFiles.readCpuSeconds(server.pid());
      diskBytes += ProcessFiles.readDiskBytes(server.pid());
    }
    return new Sample(
        System.nanoTime(), cpuSeconds, diskBytes, exchangeCount == null ? 0 : exchangeCount.sum());
  }

  private static void printInterval(String name, Sample start, Sample end) {
    double seconds = (double) (end.nanos() - start.nanos()) / 1e9;
    double exchangeCount = (double) (end.exchangeCount() - start.exchangeCount());
    ObjectNode row =
        Json.MAPPER
            .createObjectNode()
            .put("window", name)
            .put(
                "disk_mb_per_s",
                Math.round((double) (end.diskBytes() - start.diskBytes()) / 1e6 / seconds));
    if (exchangeCount > 0) {
      row.put("exchanges_per_s", Math.round(exchangeCount / seconds))
          .put(
              "cpu_ns_per_exchange",
              Math.round((end.cpuSeconds() - start.cpuSeconds()) * 1e9 / exchangeCount));
    }
    System.out.println(row);
  }
}
