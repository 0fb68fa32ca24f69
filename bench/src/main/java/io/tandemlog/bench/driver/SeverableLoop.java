package io.tandemlog.bench.driver;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client's view of a shared event loop, which can end that client's network access. */
final class SeverableLoop implements EventLoop {
  private final EventLoop loop;
  private @Nullable Connection lastConnection;
  private boolean isSevered;

  SeverableLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Closes the client's connection and any later one, and then runs {@code next} on the loop. */
  void sever(Runnable next) {
    loop.execute(
        () -> {
          isSevered = true;
          if (lastConnection != null) {
            lastConnection.close();
          }
          next.run();
        });
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    loop.connect(
        address,
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            lastConnection = connection;
            if (isSevered) {
              connection.close();
            }
            handler.onOpen(connection);
          }

          @Override
          public void onFrame(int frameType, ByteBuf body) {
            handler.onFrame(frameType, body);
          }

          @Override
          public void onMalformedFrame(String description) {
            handler.onMalformedFrame(description);
          }

          @Override
          public void onWritable() {
            handler.onWritable();
          }

          @Override
          public void onClosed(String reason) {
            handler.onClosed(reason);
          }
        });
  }

  @Override
  public long getNanos() {
    return loop.getNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return loop.getAllocator();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public void deferWork(Runnable task) {
    loop.deferWork(task);
  }

  @Override
  public void deferFlush(Runnable task) {
    loop.deferFlush(task);
  }
}
