package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.Messenger;
import org.jspecify.annotations.Nullable;

/** One loop's handlers, by message type. */
final class MessageHandlers {
  private static final int MESSAGE_TYPE_COUNT = 256;

  private final Messenger.@Nullable Handler[] handlers = new Messenger.Handler[MESSAGE_TYPE_COUNT];
  private final Messenger.@Nullable Warmer[] warmers = new Messenger.Warmer[MESSAGE_TYPE_COUNT];
  private final Counters counters;
  final CacheWarmer cacheWarmer = new CacheWarmer();

  MessageHandlers(Counters counters) {
    this.counters = counters;
  }

  void register(int messageType, Messenger.Handler handler) {
    if (handlers[messageType] != null) {
      throw new IllegalStateException("message type " + messageType + " already has a handler");
    }
    handlers[messageType] = handler;
  }

  void registerWarmer(int messageType, Messenger.Warmer warmer) {
    warmers[messageType] = warmer;
  }

  Messenger.@Nullable Warmer findWarmer(int messageType) {
    return warmers[messageType];
  }

  void handleMessage(int messageType, int sourceNodeId, int target, ByteBuf body) {
    Messenger.Handler handler = handlers[messageType];
    if (handler == null) {
      counters.increment("session.message_without_handler");
    } else {
      handler.onMessage(sourceNodeId, target, body);
    }
  }
}
