package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes one loop's messages, and passes them to their handlers. */
final class MessageHandlers {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageHandlers.class);

  final CacheWarmer cacheWarmer = new CacheWarmer();
  private final SessionShard shard;
  private final @Nullable Registration<?>[] registrations =
      new Registration<?>[MessageId.CODE_COUNT];
  private final Messenger.@Nullable Warmer[] warmers = new Messenger.Warmer[MessageId.CODE_COUNT];

  /** A rejected message is a lost one, so its sender's later ones are dropped until the reset. */
  private final IntOpenHashSet rejectedNodeIds = new IntOpenHashSet();

  private boolean isRegistrationComplete;

  private record Registration<M>(
      MessageType<M> type, Decoder<M> decoder, Messenger.Handler<M> handler, boolean isLocal) {
    void handleMessage(int sourceNodeId, int target, ByteBuf body) {
      handler.onMessage(sourceNodeId, target, decoder.decode(body));
    }
  }

  MessageHandlers(SessionShard shard) {
    this.shard = shard;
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
    int loopIndex = shard.loop.getIndex();
    List<MessageId> missingIds =
        Arrays.stream(MessageId.values())
            .filter(id -> id.isHandledOnLoop(loopIndex) && findType(id) == null)
            .toList();
    if (!missingIds.isEmpty()) {
      throw new IllegalStateException("loop " + loopIndex + " has no handler for " + missingIds);
    }
    isRegistrationComplete = true;
  }

  @Nullable MessageType<?> findType(MessageId id) {
    Registration<?> registration = registrations[id.getCode()];
    return registration == null ? null : registration.type;
  }

  void registerWarmer(int code, Messenger.Warmer warmer) {
    warmers[code] = warmer;
  }

  void warmMessage(int code, int target, ByteBuf body) {
    Messenger.Warmer warmer = warmers[code];
    if (warmer != null) {
      try {
        warmer.warmMessage(target, body, cacheWarmer);
      } catch (MalformedFrameException | IndexOutOfBoundsException _) {
        // The decoder rejects this message after the earlier ones have been handled.
      }
    }
  }

  void handleMessage(int code, int sourceNodeId, int target, ByteBuf body) {
    if (!rejectedNodeIds.isEmpty() && rejectedNodeIds.contains(sourceNodeId)) {
      return;
    }
    Registration<?> registration = registrations[code];
    try {
      if (registration != null && (!registration.isLocal || isLocalNode(sourceNodeId))) {
        registration.handleMessage(sourceNodeId, target, body);
      } else if (registration == null && !isRegistrationComplete) {
        // Peers send to a starting node before it has opened its replicas.
        shard.counters.increment("session.message_without_handler");
      } else {
        throw new MalformedMessageException(
            "loop " + shard.loop.getIndex() + " does not accept this type from that node");
      }
    } catch (MalformedMessageException e) {
      rejectMessage(code, sourceNodeId, e);
    }
  }

  void countMessages(int count) {
    shard.loop.getCycle().countMessages(count);
  }

  void onPeerReset(int nodeId) {
    rejectedNodeIds.remove(nodeId);
  }

  private void rejectMessage(int code, int sourceNodeId, MalformedMessageException cause) {
    String reason =
        "message of type %d (%s) from node %d is malformed: %s"
            .formatted(
                code,
                Objects.toString(MessageId.findByCode(code), "unknown"),
                sourceNodeId,
                cause.getMessage());
    if (isLocalNode(sourceNodeId)) {
      throw new IllegalStateException(reason, cause);
    }
    LOGGER.warn("Ending a session: {}", reason);
    shard.counters.increment("session.malformed_frame");
    rejectedNodeIds.add(sourceNodeId);
    shard.layer.closeSession(sourceNodeId, reason);
  }

  private boolean isLocalNode(int nodeId) {
    return nodeId == shard.layer.identity.nodeId();
  }
}
