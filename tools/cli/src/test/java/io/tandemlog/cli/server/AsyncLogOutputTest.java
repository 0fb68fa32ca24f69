package io.tandemlog.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class AsyncLogOutputTest {
  @Test
  void outputBeyondTheLimitIsDroppedAndCounted() throws Exception {
    Semaphore startedWrites = new Semaphore(0);
    Semaphore permittedWrites = new Semaphore(0);
    ByteArrayOutputStream target =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            startedWrites.release();
            permittedWrites.acquireUninterruptibly();
            super.write(bytes, offset, length);
          }
        };
    AsyncLogOutput output = AsyncLogOutput.startWriter(new PrintStream(target, false, UTF_8));
    output.write('a');
    startedWrites.acquire();
    String accepted = "b".repeat(AsyncLogOutput.MAX_PENDING_BYTES - 1);
    output.write(accepted.getBytes(UTF_8));
    output.write("cc".getBytes(UTF_8));
    output.write('d');

    permittedWrites.release(Integer.MAX_VALUE);
    output.awaitWritten(Duration.ofMinutes(1));
    assertThat(target.toString(UTF_8)).startsWith("a" + accepted + "\n3 bytes of log output were");
  }
}
