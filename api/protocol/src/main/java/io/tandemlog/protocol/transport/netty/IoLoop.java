package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** Waits for socket events and handles them, between the tasks of a {@link NettyEventLoop}. */
interface IoLoop {
  /** Runs the owner's iterations on the calling thread until it stops, and closes all channels. */
  void runIterations();

  /** Ends the current or the next wait. May be called on any thread. */
  void wakeUp();

  boolean isOwnedByCurrentThread();

  ChannelFuture registerChannel(Channel channel);
}
