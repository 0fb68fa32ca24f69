package io.tandemlog.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.bench.resources.ProcessFiles;
import io.tandemlog.localcluster.CpuList;
import java.io.IOException;
import java.util.List;

/** Pins this process to CPUs. */
public final class CpuAffinity {
  private CpuAffinity() {}

  /** Returns the CPUs that this process may run on. */
  public static CpuList getAllowedCpus() throws IOException {
    return CpuList.parse(ProcessFiles.readAllowedCpus(ProcessHandle.current().pid()));
  }

  /** Returns {@code allowed} without {@code excluded}, or all of it if nothing would remain. */
  public static CpuList getComplement(CpuList allowed, CpuList excluded) {
    List<Integer> rest =
        allowed.cpus().stream().filter(cpu -> !excluded.cpus().contains(cpu)).toList();
    return rest.isEmpty() ? allowed : new CpuList(rest);
  }

  /** Moves all threads to {@code cpus}. Later threads and child processes inherit them. */
  public static void pinProcess(CpuList cpus) throws IOException, InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    Process process =
        new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", cpus.toString(), pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
    // taskset also fails if a thread ends while it runs, so the result decides.
    process.waitFor();
    if (!getAllowedCpus().equals(cpus)) {
      throw new IOException("cannot run on the CPUs " + cpus + ": " + error);
    }
  }
}
