package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes messages, and passes them to their handlers. */
final class MessageHandlers {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageHandlers.class);

  private static final int NO_BATCH = -1;

  private final SessionLayer layer;
  private final @Nullable Registration<?>[] registrations =
      new Registration<?>[MessageId.CODE_COUNT];

  private boolean isRegistrationComplete;

  /** The type of the messages that were handled since the last {@link #endBatch}. */
  private int batchCode = NO_BATCH;

  private record Registration<M>(
      MessageType<M> type, Decoder<M> decoder, Messenger.Handler<M> handler, boolean isLocal) {
    void handleMessage(int sourceNodeId, int target, ByteBuf body) {
      handler.onMessage(sourceNodeId, target, decoder.decode(body));
    }
  }

  MessageHandlers(SessionLayer layer) {
    this.layer = layer;
  }

  <M> void register(MessageType<M> type, Messenger.Handler<M> handler) {
    MessageId id = type.getId();
    if (registrations[id.getCode()] != null) {
      throw new IllegalStateException(
          "code " + id.getCode() + " of message " + id + " already has a handler");
    }
    registrations[id.getCode()] =
        new Registration<>(type, type.createDecoder(), handler, id.isLocal());
  }

  void completeRegistration() {

    List<MessageId> missingIds =
        Arrays.stream(MessageId.values()).filter(id -> findType(id) == null).toList();
    if (!missingIds.isEmpty()) {
      throw new IllegalStateException("no handler is registered for " + missingIds);
    }
    isRegistrationComplete = true;
  }

  @Nullable MessageType<?> findType(MessageId id) {
    Registration<?> registration = registrations[id.getCode()];
    return registration == null ? null : registration.type;
  }

  /**
   * Consumes one whole message from {@code messages}. The caller calls {@link #endBatch} after the
   * last.
   *
   * @throws MalformedFrameException if a peer's message cannot be decoded
   */
  void handleNextMessage(int sourceNodeId, ByteBuf messages) {
    int startIndex = messages.readerIndex();
    int endIndex = startIndex + PeerFrames.getMessageBytes(messages, startIndex);
    int limitIndex = messages.writerIndex();
    int code = messages.getUnsignedByte(startIndex + PeerFrames.MESSAGE_TYPE_OFFSET);
    int target = messages.getInt(startIndex + PeerFrames.MESSAGE_TARGET_OFFSET);
    if (code != batchCode) {
      endBatch();
      batchCode = code;
    }
    messages.setIndex(startIndex + PeerFrames.MESSAGE_HEADER_BYTES, endIndex);
    Registration<?> registration = registrations[code];
    try {
      if (registration != null && (!registration.isLocal || isLocalNode(sourceNodeId))) {
        registration.handleMessage(sourceNodeId, target, messages);
      } else if (registration == null && !isRegistrationComplete) {
        // Peers send to a starting node before it has opened its replicas.
        layer.counters.increment("session.message_without_handler");
      } else {
        throw new MalformedMessageException("this type is not accepted from that node");
      }
    } catch (MalformedMessageException e) {
      throw createRejection(code, sourceNodeId, e);
    } catch (MalformedFrameException e) {
      throw createDefect(code, e);
    }
    messages.setIndex(endIndex, limitIndex);
  }

  void endBatch() {
    Registration<?> registration = batchCode == NO_BATCH ? null : registrations[batchCode];
    batchCode = NO_BATCH;
    if (registration != null) {
      try {
        registration.handler.onBatchEnd();
      } catch (MalformedFrameException e) {
        throw createDefect(registration.type.getId().getCode(), e);
      }
    }
  }

  /** The message was decoded, so the transport must not take {@code cause} for bad input. */
  private static RuntimeException createDefect(int code, MalformedFrameException cause) {
    return new IllegalStateException("the handler of message type " + code + " failed", cause);
  }

  private RuntimeException createRejection(
      int code, int sourceNodeId, MalformedMessageException cause) {
    String reason =
        "message of type %d (%s) from node %d is malformed: %s"
            .formatted(
                code,
                Objects.toString(MessageId.findByCode(code), "unknown"),
                sourceNodeId,
                cause.getMessage());
    if (isLocalNode(sourceNodeId)) {
      return new IllegalStateException(reason, cause);
    }
    LOGGER.warn("Ending a session: {}", reason);
    return new MalformedFrameException(reason);
  }

  private boolean isLocalNode(int nodeId) {
    return nodeId == layer.identity.nodeId();
  }
}
