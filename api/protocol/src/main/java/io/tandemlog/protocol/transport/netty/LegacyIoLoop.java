package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IoLoop} for Netty 4.1, which an application can force on the client. Its loop cannot
 * be stepped, so the owner's tasks run in the callback that precedes each wait.
 */
@SuppressWarnings({"deprecation", "FutureReturnValueIgnored"}) // Netty 4.2 deprecates these groups.
final class LegacyIoLoop implements IoLoop {
  private final NettyEventLoop owner;
  private final EventLoop ioLoop;
  private final CompletableFuture<Runnable> loopBody = new CompletableFuture<>();
  private final AtomicBoolean isWakeUpQueued = new AtomicBoolean();
  private @Nullable Future<?> waitTimeout;

  LegacyIoLoop(NettyEventLoop owner) {
    this.owner = owner;
    Executor executor = loopBody::complete;
    SelectStrategyFactory strategy = () -> (poller, hasTasks) -> prepareWait(poller);
    EventLoopGroup group;
    if (Epoll.isAvailable()) {
      group = new EpollEventLoopGroup(1, executor, strategy);
    } else {
      group = new NioEventLoopGroup(1, executor, SelectorProvider.provider(), strategy);
    }
    ioLoop = group.next();
    // The first task makes Netty pass the body of its loop to the executor.
    ioLoop.execute(() -> {});
  }

  @Override
  public void runIterations() {
    loopBody.join().run();
  }

  @Override
  public void wakeUp() {
    if (isWakeUpQueued.compareAndSet(false, true)) {
      try {
        ioLoop.execute(() -> isWakeUpQueued.set(false));
      } catch (RejectedExecutionException ignored) {
        // The loop has ended.
      }
    }
  }

  @Override
  public boolean isOwnedByCurrentThread() {
    return Thread.currentThread().equals(owner.homeThread);
  }

  @Override
  public ChannelFuture registerChannel(Channel channel) {
    return ioLoop.register(channel);
  }

  /** Returns {@link SelectStrategy#SELECT} to wait, or else the result of {@code poller}. */
  private int prepareWait(IntSupplier poller) throws Exception {
    if (waitTimeout != null) {
      waitTimeout.cancel(false);
    }
    try {
      owner.finishIteration();
    } catch (Throwable e) {
      owner.fail(e);
    }
    if (!owner.isRunning()) {
      owner.abort();
      ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
    long waitNanos = owner.beginIteration();
    // With a pending task, Netty would neither wait nor poll.
    if (waitNanos == NettyEventLoop.NO_WAIT
        || !owner.canBlock()
        || ((SingleThreadEventExecutor) ioLoop).pendingTasks() > 0) {
      return poller.get();
    }
    if (waitNanos != NettyEventLoop.UNLIMITED_WAIT) {
      waitTimeout = ioLoop.schedule(() -> {}, waitNanos, TimeUnit.NANOSECONDS);
    }
    return SelectStrategy.SELECT;
  }
}
