package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;

/**
 * Sends and receives the messages of one loop. Node ids are positive; this node is a valid
 * destination, and its messages are never lost nor handled before the sending call returns.
 *
 * <p>Messages from one loop to one target on one lane arrive in order and at most once. If any
 * message between two nodes is lost, then every loop of both nodes gets {@link
 * Listener#onPeerReset} afterwards, and before it handles any message that was sent after the loss.
 */
public interface Messenger {
  /** The largest message body. */
  int MAX_MESSAGE_BYTES = 25 << 20;

  /** Small messages to other targets pass such a message, which takes 0.25 s at 2 MiB/s. */
  int MIN_LONG_MESSAGE_BYTES = 512 << 10;

  /**
   * Starts a message, and returns the buffer to append its body to. The caller calls {@link #end}
   * or {@link #cancel} before it starts another. Messages leave when the loop flushes.
   *
   * @param target see {@link MessageTargets}
   */
  ByteBuf begin(int nodeId, Lane lane, MessageId id, int target);

  /**
   * Like the above, for a body of about {@code expectedBytes}, so that its buffer need not grow.
   */
  default ByteBuf begin(int nodeId, Lane lane, MessageId id, int target, int expectedBytes) {
    return begin(nodeId, lane, id, target);
  }

  default ByteBuf begin(int nodeId, int target, MessageType<?> type) {
    return begin(nodeId, type.getLane(), type.getId(), target);
  }

  default <M> void send(int nodeId, int target, MessageType<M> type, M message) {
    type.encode(message, begin(nodeId, target, type));
    end();
  }

  void end();

  /** Discards the message that was started. */
  void cancel();

  /**
   * Returns whether the lane's queue exceeds its soft limit; {@link Listener#onDrained} or a reset
   * then follows. Senders of large messages check it. A queue past its hard limit resets the peer.
   */
  boolean isCongested(int nodeId, Lane lane);

  /**
   * Returns whether the node has memory for a message of {@code bytes}. Only one above the lane
   * window can lack it, while others of that size are unsent; {@link Listener#onDrained} follows.
   */
  default boolean hasCapacity(int nodeId, Lane lane, long bytes) {
    return true;
  }

  /** Counts a message that is not written yet as unsent, until the result is run once. */
  default Runnable reserveCapacity(long bytes) {
    return () -> {};
  }

  /**
   * Returns the largest payload that may be sent on the delivery or the bulk lane. It is unlimited
   * while this loop's undelivered bytes on those lanes, to all nodes including this one, are below
   * {@code budgetBytes}. Above that, only a lane that holds little has capacity.
   */
  default int getAvailableBytes(int nodeId, Lane lane, long budgetBytes) {
    return Integer.MAX_VALUE;
  }

  /** Sets this loop's handler, which gets only messages that {@code type} has decoded whole. */
  <M> void register(MessageType<M> type, Handler<M> handler);

  /** Sets what prepares the cache for a batch's messages of this type, before any is handled. */
  default void registerWarmer(MessageType<?> type, Warmer warmer) {}

  void addListener(Listener listener);

  /** Names the objects that a message's handler will need. It changes no state. */
  interface Warmer {
    void warmMessage(int target, ByteBuf body, CacheWarmer warmer);
  }

  /** Handles one type of message. */
  interface Handler<M> {
    /**
     * A buffer in {@code message} is valid until this returns, and its reader index need not be 0.
     */
    void onMessage(int sourceNodeId, int target, M message);
  }

  /** Receives session events. */
  interface Listener {
    /** Messages to or from the node were lost. While it is unreachable, sending repeats this. */
    default void onPeerReset(int nodeId) {}

    default void onDrained(int nodeId, Lane lane) {}
  }
}
