package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WholeLineOutputTest {
  private final List<String> writes = new ArrayList<>();
  private final Console console =
      new Console(
          InputStream.nullInputStream(),
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
              writes.add(new String(bytes, offset, length, UTF_8));
            }
          },
          new PrintWriter(Writer.nullWriter()),
          false);

  @Test
  void everyWriteOfShortLinesIsAtomicAndEndsALine() {
    String line = "x".repeat(1500);
    try (ResultWriter writer = ResultWriter.createInterruptible(console)) {
      for (int count = 0; count < 100; count++) {
        writer.writeLine(line);
      }
    }
    assertThat(writes)
        .allMatch(
            text -> text.endsWith("\n") && text.length() <= WholeLineOutput.ATOMIC_WRITE_BYTES);
    assertThat(String.join("", writes)).isEqualTo((line + "\n").repeat(100));
  }

  @Test
  void exitWaitsForALongLineAndNoOtherStarts() throws IOException, InterruptedException {
    String text = "x".repeat(10_000);
    try (WholeLineOutput output = new WholeLineOutput(console)) {
      output.write(text.getBytes(UTF_8));
      Thread hook = Thread.ofPlatform().start(output::waitForEndOfLine);
      while (hook.isAlive() && hook.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(hook.isAlive()).isTrue();
      assertThatThrownBy(() -> output.write(("\n" + text).getBytes(UTF_8)))
          .isInstanceOf(OutputClosedException.class);
      hook.join();
    }
    assertThat(String.join("", writes)).isEqualTo(text + "\n");
  }
}
