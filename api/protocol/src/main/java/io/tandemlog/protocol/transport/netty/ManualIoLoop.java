package io.tandemlog.protocol.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import java.util.concurrent.TimeUnit;

/** The {@link IoLoop} for Netty 4.2. */
final class ManualIoLoop implements IoLoop {
  private final NettyEventLoop owner;
  private final ManualIoEventLoop ioLoop;

  ManualIoLoop(NettyEventLoop owner, Thread thread) {
    this.owner = owner;
    ioLoop =
        new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory()) {
          @Override
          protected boolean canBlock() {
            return owner.canBlock();
          }
        };
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The loop below awaits termination.
  public void runIterations() {
    try {
      while (owner.isRunning()) {
        ioLoop.run(owner.beginIteration());
        owner.finishIteration();
      }
    } catch (Throwable e) {
      owner.fail(e);
    } finally {
      owner.abort();
      ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!ioLoop.isTerminated()) {
        ioLoop.runNow();
      }
    }
  }

  @Override
  public void wakeUp() {
    ioLoop.wakeup();
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement registers a raw handle, not a pipeline.
  public ChannelFuture registerChannel(Channel channel) {
    return ioLoop.register(channel);
  }
}
