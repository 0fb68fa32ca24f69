package io.tandemlog.server.messages.operation;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.RequestType;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the commit protocol. The handler of a type whose value is a {@code ByteBuf} reads
 * the fields itself, after the decoder has checked that all are there.
 */
public final class CommitProtocol {
  /** To a partition: {@code reply_loop:u8 seen_timestamp:i64 prepare payload}. */
  public static final MessageType<PrepareView> PREPARE =
      MessageType.ofView(
          MessageId.PREPARE, Lane.COMMIT, () -> new PrepareView()::read, PrepareView::write);

  /**
   * To a partition: {@code id source_partition vote:i64}, then {@code content_digest:i32} for a yes
   * or an error for a no.
   */
  public static final MessageType<ByteBuf> VOTE =
      defineMessage(MessageId.VOTE, CommitProtocol::skipVote);

  /**
   * To a partition, to ask for its vote and offsets: {@code id source_partition submit:i64
   * is_coordinator:u8 content_digest:i32}.
   */
  public static final MessageType<ByteBuf> QUERY =
      defineMessage(
          MessageId.QUERY, input -> skipSource(input).skipBytes(Long.BYTES + 1 + Integer.BYTES));

  /** To a coordinator: {@code id source_partition submit:i64 [stream_index offset]}. */
  public static final MessageType<ByteBuf> PUBLISHED =
      defineMessage(MessageId.PUBLISHED, CommitProtocol::skipPublished);

  /** To a participant: {@code id source_partition}. */
  public static final MessageType<ByteBuf> SETTLED =
      defineMessage(MessageId.SETTLED, CommitProtocol::skipSource);

  /** To a gateway: {@code client_id:i64}, then the body of a COMMIT_RESULT frame. */
  public static final MessageType<ByteBuf> RESULT =
      defineMessage(MessageId.RESULT, CommitProtocol::skipResult);

  /** To a partition: a {@code Finish} operation. */
  public static final MessageType<Operation.Finish> FINISH =
      MessageType.of(
          MessageId.FINISH,
          Lane.COMMIT,
          input -> Operation.Finish.read(input.readLong(), input),
          (finish, output) -> finish.write(output, 0));

  /** Asks a partition whether a replica's disk is nearly full. */
  public static final RequestType<MessageType.Empty, Boolean> CHECK_DISKS =
      RequestType.of(
          MessageId.CHECK_DISKS,
          _ -> MessageType.Empty.BODY,
          (_, _) -> {},
          ByteBuf::readBoolean,
          (isFull, output) -> output.writeBoolean(isFull));

  private CommitProtocol() {}

  /** A view of a PREPARE message. A loop reuses it for every message. */
  public static final class PrepareView {

    private long seenTimestamp;
    private @Nullable Prepare prepare;
    private ByteBuf payload = Unpooled.EMPTY_BUFFER;

    private PrepareView() {}

    public long getSeenTimestamp() {
      return seenTimestamp;
    }

    public Prepare getPrepare() {
      return requireNonNull(prepare);
    }

    public ByteBuf getPayload() {
      return payload;
    }

    private PrepareView read(ByteBuf input) {

      seenTimestamp = input.readLong();
      prepare = Prepare.read(input, 0);
      payload = input;
      if (input.readableBytes() != prepare.getPayloadBytes()) {
        throw new MalformedMessageException(
            "the payload has "
                + input.readableBytes()
                + " bytes, expected "
                + prepare.getPayloadBytes());
      }
      return this;
    }

    private void write(ByteBuf output) {
      getPrepare().write(output.writeLong(seenTimestamp), 0);
      output.writeBytes(payload);
    }
  }

  private static MessageType<ByteBuf> defineMessage(MessageId id, Consumer<ByteBuf> fieldSkipper) {
    Decoder<ByteBuf> decoder =
        input -> {
          int startIndex = input.readerIndex();
          fieldSkipper.accept(input);
          Decoder.checkEnd(input);
          return input.readerIndex(startIndex);
        };
    return MessageType.ofView(
        id, Lane.COMMIT, () -> decoder, (body, output) -> output.writeBytes(body));
  }

  private static ByteBuf skipId(ByteBuf input) {
    Wire.readVarint(input.skipBytes(Long.BYTES));
    return input;
  }

  /** Skips {@code id source_partition}. */
  private static ByteBuf skipSource(ByteBuf input) {
    Wire.readVarintAsInt(skipId(input));
    return input;
  }

  private static void skipVote(ByteBuf input) {
    if (skipSource(input).readLong() == Operation.ABORT) {
      ErrorDetail.read(input);
    } else {
      input.skipBytes(Integer.BYTES);
    }
  }

  private static void skipPublished(ByteBuf input) {
    for (int count = Wire.readLength(skipSource(input).skipBytes(Long.BYTES)); count > 0; count--) {
      Wire.readVarintAsInt(input);
      Wire.readVarint(input);
    }
  }

  private static void skipResult(ByteBuf input) {
    int status = skipId(input).readUnsignedByte();
    switch (status) {
      case CommitStatus.COMMITTED, CommitStatus.DUPLICATE, CommitStatus.KEY_MISMATCH -> {
        for (int count = Wire.readLength(input.skipBytes(Long.BYTES)); count > 0; count--) {
          Wire.readVarint(input);
        }
      }
      case CommitStatus.ABORTED -> ErrorDetail.read(input);
      case CommitStatus.EXPIRED -> {}
      default -> throw new MalformedMessageException("unknown commit status " + status);
    }
  }
}
