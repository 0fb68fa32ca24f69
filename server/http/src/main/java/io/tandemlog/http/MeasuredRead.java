package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gives an HTTP/1.0 read a Content-Length, by a first pass that only measures its lines. */
final class MeasuredRead {
  private final HttpCall call;
  private final ByteBuf line = Unpooled.buffer();
  private long unsentBytes;
  private long maxTimestamp;

  interface Pass {
    CompletableFuture<?> readRecords(Position end, Consumer<StreamRecord> consumer);
  }

  MeasuredRead(HttpCall call) {
    this.call = call;
  }

  /** Fails if the second pass differs in length, and leaves the response incomplete then. */
  CompletableFuture<?> readTwice(Pass pass, Position end, Consumer<StreamRecord> consumer) {
    return pass.readRecords(
            end,
            record -> {
              unsentBytes += measureLine(record);
              maxTimestamp = Math.max(maxTimestamp, record.getTimestamp());
            })
        .thenCompose(
            _ -> {
              call.beginMeasuredJsonLines(unsentBytes);
              return pass.readRecords(
                  end.equals(Position.tail()) ? Position.time(maxTimestamp + 1) : end,
                  record -> {
                    unsentBytes -= measureLine(record);
                    if (unsentBytes >= 0) {
                      consumer.accept(record);
                    }
                  });
            })
        .thenRun(
            () -> {
              if (unsentBytes != 0) {
                throw new IllegalStateException("the passes differ by " + unsentBytes + " bytes");
              }
            });
  }

  private int measureLine(StreamRecord record) {
    JsonOutput.writeLine(line.clear(), json -> JsonOutput.writeRecord(json, record));
    return line.readableBytes();
  }
}
