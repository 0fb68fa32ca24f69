package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.TestRecords;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a real process that is appending, writing and flushing. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KilledProcessTest {
  private static final StorageSettings SETTINGS = StorageSettings.forSimulation();
  private static final int RECORD_BYTES = 3000;
  private static final int WRITES_PER_FLUSH = 20;

  @TempDir Path path;

  @Test
  void lockIsExclusiveAndConfirmedDataSurvivesSigkill() throws Exception {
    int confirmedCount = runAndKillWriter();
    try (DataDirectory directory = DataDirectory.open(path, SETTINGS, _ -> {})) {
      List<ByteBuffer> recovered = List.copyOf(TestRecords.recover(directory.getLog(), 0).values());
      assertThat(recovered).hasSizeGreaterThanOrEqualTo(confirmedCount);
      for (int index = 0; index < recovered.size(); index++) {
        assertThat(recovered.get(index))
            .isEqualTo(ByteBuffer.wrap(encodeIndex(index, RECORD_BYTES)));
      }
      List<Integer> keys = new ArrayList<>();
      directory
          .getStore()
          .scan(
              encodeIndex(0, 4),
              encodeIndex(-1, 4),
              (key, _) -> keys.add(ByteBuffer.wrap(key).getInt()));
      assertThat(keys).hasSizeGreaterThanOrEqualTo(confirmedCount).endsWith(keys.size() - 1);
    }
  }

  /** Returns the count of records and keys that the process had reported as durable. */
  private int runAndKillWriter() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                WriterProcess.class.getName(),
                path.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      BufferedReader output = process.inputReader(UTF_8);
      int confirmedCount = Integer.parseInt(output.readLine());
      assertThatThrownBy(() -> DataDirectory.open(path, SETTINGS, _ -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("in use by another process");
      while (confirmedCount < 10 * WRITES_PER_FLUSH) {
        confirmedCount = Integer.parseInt(output.readLine());
      }
      return confirmedCount;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static byte[] encodeIndex(int index, int length) {
    return ByteBuffer.allocate(length).putInt(index).array();
  }

  /** Prints the durable count after each flush, until its output is closed. */
  static final class WriterProcess {
    public static void main(String[] arguments) throws IOException {
      DataDirectory directory =
          DataDirectory.open(Path.of(arguments[0]), SETTINGS, _ -> System.exit(1));
      SharedLog log = directory.getLog();
      log.recover(0, (_, _) -> {});
      for (int count = 1; !System.out.checkError(); count++) {
        byte[] key = encodeIndex(count - 1, 4);
        long position = log.append(Unpooled.wrappedBuffer(encodeIndex(count - 1, RECORD_BYTES)));
        log.requestSync();
        directory.getStore().write(batch -> batch.put(key, key));
        if (count % WRITES_PER_FLUSH == 0) {
          directory.getStore().flush();
          while (log.getSyncedPosition() <= position) {
            LockSupport.parkNanos(100_000);
          }
          System.out.println(count);
        }
      }
    }

    private WriterProcess() {}
  }
}
