package io.tandemlog.server.kernel;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The definition of one message: its id, lane, decoder and encoder. A change to a layout needs a
 * new version in {@link MessageVersions}.
 */
public final class MessageType<M> {
  private final MessageId id;
  private final Lane lane;
  private final Supplier<Decoder<M>> decoderFactory;
  private final BiConsumer<M, ByteBuf> encoder;

  /** The body of a message without fields. */
  public enum Empty {
    BODY
  }

  private MessageType(
      MessageId id,
      Lane lane,
      Supplier<Decoder<M>> decoderFactory,
      BiConsumer<M, ByteBuf> encoder) {
    this.id = id;
    this.lane = lane;
    this.decoderFactory = decoderFactory;
    this.encoder = encoder;
  }

  /** Defines a message whose {@code decoder} consumes the whole body. */
  public static <M> MessageType<M> of(
      MessageId id, Lane lane, Decoder<M> decoder, BiConsumer<M, ByteBuf> encoder) {
    return new MessageType<>(id, lane, decoder::rejectTrailingBytes, encoder);
  }

  /**
   * Defines a message whose payload stays in the buffer, and is valid until its handler returns.
   * The decoder must validate that payload up to the end of the body. Each loop gets its own
   * decoder from {@code decoderFactory}, which may therefore reuse one view for all messages.
   */
  public static <M> MessageType<M> ofView(
      MessageId id,
      Lane lane,
      Supplier<Decoder<M>> decoderFactory,
      BiConsumer<M, ByteBuf> encoder) {
    return new MessageType<>(id, lane, decoderFactory, encoder);
  }

  /** Defines a message whose body is the Protocol Buffers form of a value. */
  public static <M, P extends Message> MessageType<M> ofProto(
      MessageId id, Lane lane, Parser<P> parser, Function<P, M> fromProto, Function<M, P> toProto) {
    return of(
        id,
        lane,
        input -> fromProto.apply(Protos.parse(parser, readBody(input), 0)),
        (message, output) -> output.writeBytes(toProto.apply(message).toByteArray()));
  }

  private static byte[] readBody(ByteBuf input) {
    return ByteBufUtil.getBytes(input.readSlice(input.readableBytes()));
  }

  public static MessageType<Long> ofLong(MessageId id, Lane lane) {
    return of(id, lane, ByteBuf::readLong, (value, output) -> output.writeLong(value));
  }

  public static MessageType<Empty> ofEmpty(MessageId id, Lane lane) {
    return of(id, lane, _ -> Empty.BODY, (_, _) -> {});
  }

  public MessageId getId() {
    return id;
  }

  /** Returns the lane that the message takes unless its sender names another. */
  public Lane getLane() {
    return lane;
  }

  public Decoder<M> createDecoder() {
    return decoderFactory.get();
  }

  public void encode(M message, ByteBuf output) {
    encoder.accept(message, output);
  }
}
