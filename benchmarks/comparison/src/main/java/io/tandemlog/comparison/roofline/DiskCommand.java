package io.tandemlog.comparison.roofline;

import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the disk's sustained limit. */
@Command(name = "disk", description = "Measure direct writes with fdatasync from 3 processes.")
public final class DiskCommand implements Callable<Integer> {
  @Option(names = "--write-kib", description = "The size of each synced write.")
  private int writeKib = 4096;

  @Mixin private final Measurement measurement = new Measurement();
  @Mixin private final ServerProcesses processes = new ServerProcesses();

  /** Runs one writer. The arguments are the file, its size and the write size in bytes. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    SyncedFile file = new SyncedFile(Path.of(arguments[0]), Long.parseLong(arguments[1]));
    ByteBuffer buffer = SyncedFile.allocateBuffer(Integer.parseInt(arguments[2]));
    while (true) {
      file.writeAndSync(buffer, buffer.capacity());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (processes) {
      List<Process> writers = new ArrayList<>();
      for (int index = 0; index < ServerProcesses.NODE_COUNT; index++) {
        writers.add(
            processes.startJvm(
                index,
                ServerProcesses.NODE_COUNT,
                List.of(
                    DiskCommand.class.getName(),
                    processes.getDirectory() + "/log-" + index,
                    "" + measurement.getFileBytes(),
                    "" + writeKib * 1024)));
      }
      measurement.printWindows(writers, null);
    }
    return 0;
  }
}
