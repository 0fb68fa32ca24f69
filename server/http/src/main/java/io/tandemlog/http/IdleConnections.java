package io.tandemlog.http;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that wait for a further request or for a tunnel's HELLO, longest idle first.
 * Thread-safe.
 */
final class IdleConnections {
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  synchronized void addChannel(Channel channel) {
    channels.add(channel);
  }

  synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }

  synchronized @Nullable Channel pollOldest() {
    return channels.isEmpty() ? null : channels.removeFirst();
  }
}
