package io.tandemlog.http;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that a new one may replace, longest idle first: all but those with a running call
 * whose credential was accepted. Thread-safe.
 */
final class IdleConnections {
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  synchronized void addChannel(Channel channel) {
    channels.addLast(channel);
  }

  synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }

  synchronized @Nullable Channel pollOldest() {
    return channels.isEmpty() ? null : channels.removeFirst();
  }
}
