package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.transport.netty.IoLoop;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that serve the sockets of the protocol thread. Without any, it serves them itself.
 */
final class IoThreads {
  private final List<IoLoop> loops;
  private int nextIndex;

  IoThreads(int threadCount, NettyEventLoop owner, Consumer<Throwable> failureHandler) {
    loops =
        IntStream.range(0, threadCount)
            .mapToObj(index -> new IoLoop("tandem-io-" + index, owner, failureHandler))
            .toList();
  }

  /** Returns the loop for a new connection, or null if there is none. Called on the owner. */
  @Nullable IoLoop selectLoop() {
    return loops.isEmpty() ? null : loops.get(Math.floorMod(nextIndex++, loops.size()));
  }

  void onCycleEnded(long intervalNanos) {
    for (IoLoop loop : loops) {
      loop.onOwnerCycleEnded(intervalNanos);
    }
  }

  void start() {
    loops.forEach(IoLoop::startThread);
  }

  void abort() {
    loops.forEach(IoLoop::abort);
  }

  void close() {
    loops.forEach(IoLoop::close);
  }
}
