package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.client.CommitResult;
import io.tandemlog.json.CommitResultFormat;
import io.tandemlog.protocol.Wire;
import java.util.concurrent.CompletableFuture;

/**
 * The response to a commit of JSON lines. It starts after the last line's outcome, because its
 * header Tandem-Timestamp covers every line. One line can wait for a whole outage, so the outcomes
 * are kept in binary, and dropped if the caller leaves. Owned by the connection's thread.
 */
final class BatchResponse {
  private static final int PART_BYTES = HttpSettings.UNCHARGED_BYTES / 2;

  private final HttpCall call;

  /** In order of arrival: whether a line is committed, and then its result or its JSON. */
  private ByteBuf outcomes = Unpooled.buffer(0);

  private int[] lineNumbers;

  /** The index in {@code outcomes} at which each line's outcome starts. */
  private int[] outcomeIndexes;

  private int outcomeCount;
  private boolean isEnded;

  BatchResponse(HttpCall call, int[] lineNumbers) {
    this.call = call;
    this.lineNumbers = lineNumbers;
    outcomeIndexes = new int[lineNumbers.length];
    call.addEndListener(this::dropOutcomes);
    if (lineNumbers.length == 0) {
      sendLines(0);
    }
  }

  /** The call holds {@code reservedBytes} for the line at {@code index} until its outcome. */
  void collectOutcome(int index, CompletableFuture<CommitOutcome> future, int reservedBytes) {
    var _ =
        future.thenAcceptAsync(
            outcome -> call.runStep(() -> addOutcome(index, outcome, reservedBytes)),
            call.channel.eventLoop());
  }

  private void addOutcome(int index, CommitOutcome outcome, int reservedBytes) {
    if (isEnded) {
      return;
    }
    int previousCapacity = outcomes.capacity();
    outcomeIndexes[index] = outcomes.writerIndex();
    CommitResult result = outcome.result();
    outcomes.writeBoolean(result != null);
    if (result != null) {
      outcomes.writeBoolean(result.isDuplicate()).writeLong(result.getTimestamp());
      Wire.writeVarints(outcomes, result.getOffsets());
    } else {
      call.closeAfterServerError(outcome.status());
      JsonOutput.writeLine(
          outcomes,
          json ->
              outcome.fieldWriter().accept(json.writeNumberProperty("line", lineNumbers[index])));
    }
    call.replaceMemory(reservedBytes, 2L * Integer.BYTES + outcomes.capacity() - previousCapacity);
    if (++outcomeCount == lineNumbers.length) {
      sendLines(0);
    }
  }

  /** Formats one part at a time, so that the JSON of a caller that does not read stays small. */
  private void sendLines(int startIndex) {
    ByteBuf part = call.channel.alloc().buffer();
    int index = startIndex;
    while (index < lineNumbers.length && part.readableBytes() < PART_BYTES) {
      formatLine(index++, part);
    }
    int endIndex = index;
    if (endIndex < lineNumbers.length) {
      call.beginJsonLines();
      call.restartTimeout();
      var _ =
          call.channel
              .writeAndFlush(new DefaultHttpContent(part))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
              .addListener(
                  write -> {
                    if (write.isSuccess()) {
                      call.runStep(() -> sendLines(endIndex));
                    }
                  });
    } else if (startIndex > 0) {
      call.finishResponse(new DefaultLastHttpContent(part));
    } else {
      call.sendBody(HttpResponseStatus.OK, HttpCall.JSON_LINES, part);
    }
  }

  private void formatLine(int index, ByteBuf output) {
    if (!outcomes.readerIndex(outcomeIndexes[index]).readBoolean()) {
      output.writeBytes(outcomes, outcomes.bytesBefore((byte) '\n') + 1);
      return;
    }
    JsonOutput.writeLine(
        output,
        json ->
            CommitResultFormat.writeCommitted(
                json.writeNumberProperty("line", lineNumbers[index]),
                outcomes.readBoolean(),
                outcomes.readLong(),
                Wire.readVarints(outcomes)));
  }

  /** The callback of a pending line references this object until that line's timeout. */
  private void dropOutcomes() {
    isEnded = true;
    outcomes = Unpooled.EMPTY_BUFFER;
    lineNumbers = new int[0];
    outcomeIndexes = lineNumbers;
  }
}
