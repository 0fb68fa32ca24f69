package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The definition of a request to a partition, with a body of type {@code B}, and of its result. The
 * result travels in a {@link Response}.
 */
public record RequestType<B, R>(
    MessageType<Request<B>> messageType,
    Decoder<R> resultDecoder,
    BiConsumer<R, ByteBuf> resultEncoder) {
  /** A request on the wire. The response repeats {@code token}. */
  public record Request<B>(int replyLoopIndex, long token, B body) {}

  public static <B, R> RequestType<B, R> of(
      MessageId id,
      Decoder<B> bodyDecoder,
      BiConsumer<B, ByteBuf> bodyEncoder,
      Decoder<R> resultDecoder,
      BiConsumer<R, ByteBuf> resultEncoder) {
    return new RequestType<>(
        createMessageType(id, bodyDecoder, bodyEncoder),
        resultDecoder.rejectTrailingBytes(),
        resultEncoder);
  }

  static <B> MessageType<Request<B>> createMessageType(
      MessageId id, Decoder<B> bodyDecoder, BiConsumer<B, ByteBuf> bodyEncoder) {
    return MessageType.of(
        id,
        Lane.DELIVERY,
        input ->
            new Request<>(
                MessageTargets.readLoopIndex(input), input.readLong(), bodyDecoder.read(input)),
        (request, output) ->
            bodyEncoder.accept(
                request.body, output.writeByte(request.replyLoopIndex).writeLong(request.token)));
  }

  public RequestResponder<R> createResponder(
      Messenger messenger,
      int sourceNodeId,
      int partitionId,
      Request<B> request,
      LongSupplier clock) {
    return new RequestResponder<>(
        messenger, this, partitionId, sourceNodeId, request.replyLoopIndex, request.token, clock);
  }
}
