package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * Buffered standard output, for one thread. A failed write throws {@link OutputClosedException} for
 * a closed pipe, and {@link UncheckedIOException} otherwise.
 */
public final class ResultWriter extends OutputStream {
  private final OutputStream output;
  private final byte[] buffer = new byte[64 << 10];
  private int bufferedBytes;
  private @Nullable JsonGenerator json;

  public ResultWriter(Console console) {
    this(console.output());
  }

  private ResultWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns a writer whose output ends with a whole line if a signal ends the process. */
  public static ResultWriter createInterruptible(Console console) {
    return new ResultWriter(new WholeLineOutput(console));
  }

  /** Writes {@code text}, which must already be escaped, and a line feed. */
  public void writeLine(String text) {
    write(text.getBytes(UTF_8));
    write('\n');
  }

  /** Writes one line with a JSON object, whose fields {@code fieldWriter} supplies. */
  public void writeJsonLine(Consumer<JsonGenerator> fieldWriter) {
    if (json == null) {
      json =
          JsonFactory.builder()
              .rootValueSeparator("")
              .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
              .build()
              .createGenerator(ObjectWriteContext.empty(), this);
    }
    json.writeStartObject();
    fieldWriter.accept(json);
    json.writeEndObject();
    json.flush();
    write('\n');
  }

  @Override
  public void write(int value) {
    if (bufferedBytes == buffer.length) {
      flush();
    }
    buffer[bufferedBytes++] = (byte) value;
  }

  @Override
  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (length > buffer.length - bufferedBytes) {
      flush();
    }
    if (length > buffer.length) {
      writeUnbuffered(bytes, offset, length);
    } else {
      System.arraycopy(bytes, offset, buffer, bufferedBytes, length);
      bufferedBytes += length;
    }
  }

  @Override
  public synchronized void flush() {
    int length = bufferedBytes;
    bufferedBytes = 0;
    if (length > 0) {
      writeUnbuffered(buffer, 0, length);
    }
  }

  /** Flushes, and leaves standard output open. */
  @Override
  public void close() {
    try {
      flush();
    } finally {
      if (output instanceof WholeLineOutput lines) {
        lines.close();
      }
    }
  }

  private void writeUnbuffered(byte[] bytes, int offset, int length) {
    try {
      output.write(bytes, offset, length);
    } catch (IOException e) {
      if ("Broken pipe".equals(e.getMessage())) {
        throw new OutputClosedException();
      }
      throw new UncheckedIOException(
          new IOException("cannot write to standard output: " + e.getMessage(), e));
    }
  }
}
