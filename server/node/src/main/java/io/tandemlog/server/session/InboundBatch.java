package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.CacheWarmer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Messages for one loop, from any nodes. One loop fills it, and then the addressed one runs it. */
final class InboundBatch implements Runnable {
  private static final int SOURCE = 0;
  private static final int TYPE = 1;
  private static final int TARGET = 2;
  private static final int START = 3;
  private static final int END = 4;
  private static final int FIELD_COUNT = 5;

  /** The messages' bodies. The batch releases it. */
  final ByteBuf bodies;

  private final MessageHandlers handlers;
  private final List<Runnable> deliveryCallbacks = new ArrayList<>();
  private int[] fields = new int[8 * FIELD_COUNT];
  private int fieldCount;

  InboundBatch(MessageHandlers handlers, ByteBuf bodies) {
    this.handlers = handlers;
    this.bodies = bodies;
  }

  /** Adds the message whose body reaches from {@code startIndex} to the writer index. */
  void addMessage(int sourceNodeId, int messageType, int target, int startIndex) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 4 * fieldCount);
    }
    fields[fieldCount + SOURCE] = sourceNodeId;
    fields[fieldCount + TYPE] = messageType;
    fields[fieldCount + TARGET] = target;
    fields[fieldCount + START] = startIndex;
    fields[fieldCount + END] = bodies.writerIndex();
    fieldCount += FIELD_COUNT;
  }

  /** Adds a task that runs on the addressed loop, just before the messages are handled. */
  void addDeliveryCallback(Runnable callback) {
    deliveryCallbacks.add(callback);
  }

  @Override
  public void run() {
    deliveryCallbacks.forEach(Runnable::run);
    handlers.countMessages(fieldCount / FIELD_COUNT);
    if (fieldCount > FIELD_COUNT) {
      warmCache();
    }
    for (int i = 0; i < fieldCount; i += FIELD_COUNT) {
      handlers.handleMessage(fields[i + TYPE], fields[i + SOURCE], fields[i + TARGET], getBody(i));
    }
    bodies.release();
  }

  private void warmCache() {
    CacheWarmer warmer = handlers.cacheWarmer;
    for (int i = 0; i < fieldCount; i += FIELD_COUNT) {
      if (fields[i + START] < fields[i + END]) {
        warmer.consume(bodies.getByte(fields[i + START]));
        warmer.consume(bodies.getByte(Math.min(fields[i + END] - 1, fields[i + START] + 64)));
      }
    }
    for (int i = 0; i < fieldCount; i += FIELD_COUNT) {
      handlers.warmMessage(fields[i + TYPE], fields[i + TARGET], getBody(i));
    }
    warmer.loadObjects();
  }

  private ByteBuf getBody(int fieldIndex) {
    return bodies.setIndex(fields[fieldIndex + START], fields[fieldIndex + END]);
  }
}
