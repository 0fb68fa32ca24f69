package io.tandemlog.simulator.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import java.util.function.Consumer;

/** One transmission of a one-record transaction, and the ways to answer it. */
record ReceivedCommit(
    FakeGateway gateway,
    long sequence,
    long previous,
    long watermark,
    long submitMicros,
    long seenTimestamp,
    String key,
    String sender,
    String data,
    long pendingMillis,
    long repeatMillis,
    ByteBuf trailer) {
  private static final int MAX_KEPT_DATA_BYTES = 64;

  static ReceivedCommit read(FakeGateway gateway, ByteBuf body) {
    long sequence = Wire.readVarint(body);
    long previousDistance = Wire.readVarint(body);
    long watermark = sequence - Wire.readVarint(body);
    long submitMicros = body.readLong();
    long seenTimestamp = body.readLong();
    String key = Wire.readString(body);
    String sender = Wire.readString(body);
    Wire.readVarint(body); // stream count
    Wire.skipBytes(body); // name
    Wire.readVarint(body); // expected offset
    Wire.readVarint(body); // cursor count
    Wire.readVarint(body); // record count
    Wire.skipBytes(body); // headers
    ByteBuf data = body.readSlice(Wire.readLength(body));
    ByteBuf trailer = Unpooled.copiedBuffer(body);
    return new ReceivedCommit(
        gateway,
        sequence,
        previousDistance == 0 ? 0 : sequence - previousDistance,
        watermark,
        submitMicros,
        seenTimestamp,
        key,
        sender,
        data.toString(0, Math.min(data.readableBytes(), MAX_KEPT_DATA_BYTES), UTF_8),
        body.isReadable() ? Wire.readVarint(body) : 0,
        body.isReadable() ? Wire.readVarint(body) : 0,
        trailer);
  }

  void answerCommitted(long offset) {
    answerOffset(CommitStatus.COMMITTED, offset);
  }

  /** Answers with the timestamp {@code 1000 + offset}. */
  void answerOffset(int status, long offset) {
    answer(
        status, output -> Wire.writeVarints(output.writeLong(1000 + offset), new long[] {offset}));
  }

  void answerAborted(ErrorCode code) {
    answer(CommitStatus.ABORTED, ErrorDetail.of(code, "scripted abort")::write);
  }

  void answerRefused(long partition) {
    answer(
        CommitStatus.REFUSED,
        new ErrorDetail(ErrorCode.UNAVAILABLE, "no leader", "", "", partition)::write);
  }

  void answer(int status) {
    answer(status, _ -> {});
  }

  void answer(int status, Consumer<ByteBuf> fields) {
    gateway.send(
        FrameType.COMMIT_RESULT,
        output -> {
          Wire.writeVarint(output, sequence);
          fields.accept(output.writeByte(status));
        });
  }

  /** Returns the data, the sequence and the predecessor, such as "b:2<1". */
  @Override
  public String toString() {
    return data + ":" + sequence + "<" + previous;
  }
}
