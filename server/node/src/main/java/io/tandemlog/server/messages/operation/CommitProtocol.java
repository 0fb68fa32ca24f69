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
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.RequestType;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the commit protocol. The handler of a type whose value is a {@code ByteBuf} reads
 * the fields itself, after the decoder has checked that all are there.
 */
public final class CommitProtocol {
  /**
   * To a partition: {@code reply_loop:u8 token_version seen_timestamp:i64 prepare:bytes payload}.
   * With {@link #REFUSAL_FLAG} in {@code reply_loop}, {@code refusal:error} follows that byte. With
   * {@link #PREDECESSOR_FLAG}, which needs format level 2, {@code previous_submit:i64
   * previous_digest:i32} precede {@code token_version}. Each is 0 if unknown.
   */
  public static final MessageType<PrepareView> PREPARE =
      MessageType.ofView(
          MessageId.PREPARE, Lane.COMMIT, () -> new PrepareView()::read, PrepareView::write);

  public static final MessageType<VoteMessage> VOTE =
      MessageType.of(MessageId.VOTE, Lane.COMMIT, VoteMessage::read, VoteMessage::write);

  /**
   * To a gateway: {@code client_id:i64 sequence content_digest:i32}, then the rest of a
   * COMMIT_RESULT frame. ABORTED ends with the coordinator's {@code clock:i64}.
   */
  public static final MessageType<ByteBuf> RESULT =
      defineMessage(MessageId.RESULT, CommitProtocol::skipResult);

  public static final MessageType<Finish> FINISH =
      MessageType.of(MessageId.FINISH, Lane.COMMIT, Finish::read, Finish::write);

  /** Tells a gateway of a refusal, which the result omits if the abort has another reason too. */
  public static final MessageType<ErrorDetail> DISK_FULL =
      MessageType.of(MessageId.DISK_FULL, Lane.COMMIT, ErrorDetail::read, ErrorDetail::write);

  /** Asks a partition whether a replica's disk is nearly full. */
  public static final RequestType<MessageType.Empty, Boolean> CHECK_DISKS =
      RequestType.of(
          MessageId.CHECK_DISKS,
          _ -> MessageType.Empty.BODY,
          (_, _) -> {},
          ByteBuf::readBoolean,
          (isFull, output) -> output.writeBoolean(isFull));

  private static final int REFUSAL_FLAG = 0x80;
  private static final int PREDECESSOR_FLAG = 0x40;

  private CommitProtocol() {}

  /** Writes the fields of a PREPARE message that precede {@code seen_timestamp}. */
  public static void writePrepareStart(
      ByteBuf output,
      int replyLoopIndex,
      @Nullable ErrorDetail refusal,
      long previousSubmitMicros,
      int previousDigest,
      long tokenVersion) {
    boolean hasPredecessorFields = previousSubmitMicros != 0 || previousDigest != 0;
    int firstByte = replyLoopIndex | (hasPredecessorFields ? PREDECESSOR_FLAG : 0);
    if (refusal == null) {
      output.writeByte(firstByte);
    } else {
      refusal.write(output.writeByte(firstByte | REFUSAL_FLAG));
    }
    if (hasPredecessorFields) {
      output.writeLong(previousSubmitMicros).writeInt(previousDigest);
    }
    Wire.writeVarint(output, tokenVersion);
  }

  /** A view of a PREPARE message. A loop reuses it for every message. */
  public static final class PrepareView {

    private final transient StreamWrite write = new StreamWrite();
    private int replyLoopIndex;
    private @Nullable ErrorDetail refusal;
    private long tokenVersion;
    private long seenTimestamp;
    private @Nullable Prepare prepare;
    private ByteBuf payload = Unpooled.EMPTY_BUFFER;

    private PrepareView() {}

    public int getReplyLoopIndex() {
      return replyLoopIndex;
    }

    /** Returns the error with which to abort a transaction that has no earlier copy, or null. */
    public @Nullable ErrorDetail getRefusal() {
      return refusal;
    }

    /** Returns the version of the tokens under which the gateway authorized the transaction. */
    public long getTokenVersion() {
      return tokenVersion;
    }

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
      int firstByte = input.readUnsignedByte();
      replyLoopIndex =
          MessageTargets.checkLoopIndex(firstByte & ~(REFUSAL_FLAG | PREDECESSOR_FLAG));
      refusal = (firstByte & REFUSAL_FLAG) == 0 ? null : ErrorDetail.read(input);
      long previousSubmitMicros = (firstByte & PREDECESSOR_FLAG) == 0 ? 0 : input.readLong();
      int previousDigest = (firstByte & PREDECESSOR_FLAG) == 0 ? 0 : input.readInt();
      tokenVersion = Wire.readVarint(input);
      seenTimestamp = input.readLong();
      ArrayReader reader = new ArrayReader(Wire.readBytes(input), 0);
      prepare = new Prepare(reader);
      prepare.previousSubmitMicros = previousSubmitMicros;
      prepare.previousDigest = previousDigest;
      payload = input;
      long recordBytes = 0;
      for (int i = 0; i < prepare.writeCount; i++) {
        write.read(reader);
        recordBytes += write.getPayloadBytes();
      }
      if (recordBytes != prepare.payloadBytes || recordBytes != input.readableBytes()) {
        throw new MalformedMessageException(
            "the payload has %d bytes, but the header expects %d and the writes %d"
                .formatted(input.readableBytes(), prepare.payloadBytes, recordBytes));
      }
      return this;
    }

    private void write(ByteBuf output) {
      writePrepareStart(
          output,
          replyLoopIndex,
          refusal,
          getPrepare().previousSubmitMicros,
          getPrepare().previousDigest,
          tokenVersion);
      output.writeLong(seenTimestamp);
      Wire.writeBytes(output, getPrepare().getEncoded());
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

  private static void skipResult(ByteBuf input) {
    int status = skipId(input).skipBytes(Integer.BYTES).readUnsignedByte();
    switch (status) {
      case CommitStatus.COMMITTED, CommitStatus.DUPLICATE, CommitStatus.KEY_MISMATCH -> {
        for (int count = Wire.readLength(input.skipBytes(Long.BYTES)); count > 0; count--) {
          Wire.readVarint(input);
        }
      }
      case CommitStatus.ABORTED -> {
        ErrorDetail.read(input);
        input.skipBytes(Long.BYTES);
      }
      case CommitStatus.EXPIRED, CommitStatus.RESEND -> {}
      default -> throw new MalformedMessageException("unknown commit status " + status);
    }
  }
}
