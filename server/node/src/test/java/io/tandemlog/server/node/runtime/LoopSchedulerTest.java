package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.NettyListener;
import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.CycleSettings;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Moves real loops between threads, while they have tasks, timers and sockets. */
@Timeout(120)
class LoopSchedulerTest {

  private static final int LOOP_COUNT = 4;

  private final List<ThreadedLoop> loops = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final Workers workers = new Workers(LOOP_COUNT, null, failures::add);
  private volatile int threadCount = LOOP_COUNT;
  private int nextValue;

  @BeforeEach
  void startLoops() throws IOException {
    Cycle cycle = new Cycle(CycleSettings.DEFAULT, System.nanoTime());
    LoopScheduler scheduler =
        new LoopScheduler(
            cycle,
            LOOP_COUNT,
            (_, _, _, _) -> threadCount,
            new HeadroomPolicy(() -> 1, 4, System.nanoTime()));
    for (int index = 0; index < LOOP_COUNT; index++) {
      loops.add(new ThreadedLoop(index, scheduler, null, workers, failures::add));
    }
    loops.forEach(scheduler::addLoop);
    loops.forEach(ThreadedLoop::startThread);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    NettyListener listener = NettyListener.bind(loops, new InetSocketAddress(loopback, 0));
    listener.startAccepting(null, LOOP_COUNT, index -> new Echo(loops.get(index)));
    for (int index = 0; index < LOOP_COUNT; index++) {
      sockets.add(new Socket(loopback, listener.getPort()));
      sockets.getLast().setTcpNoDelay(true);
    }
  }

  @AfterEach
  void closeLoops() throws IOException {
    loops.forEach(ThreadedLoop::close);
    workers.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void loopsKeepTheirSocketsAndTimersOnEveryThread() throws IOException {
    for (int count : new int[] {1, 4, 2, 3, 1, 2, 4, 3, 2, 1, 3}) {
      moveLoops(count);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void acceptedConnectionAvoidsTheLoopThatHasDialed() throws Exception {
    exchangeFrames();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    NettyListener listener = NettyListener.bind(loops, new InetSocketAddress(loopback, 0));
    BlockingQueue<Integer> acceptingIndexes = new LinkedBlockingQueue<>();
    listener.startAccepting(
        null,
        1,
        index -> {
          acceptingIndexes.add(index);
          return new Echo(loops.get(index));
        });
    ThreadedLoop dialingLoop = loops.getLast();
    try (ServerSocket peer = new ServerSocket(0, 1, loopback)) {
      String address = Addresses.format(loopback.getHostAddress(), peer.getLocalPort());
      dialingLoop.execute(() -> dialingLoop.connect(address, new Echo(dialingLoop)));
      sockets.add(peer.accept());
    }
    exchangeFrames();

    sockets.add(new Socket(loopback, listener.getPort()));

    assertThat(acceptingIndexes.take()).isEqualTo(LOOP_COUNT - 2);
  }

  @Test
  void closingSharedLoopsEndsEveryThreadAndSocket() throws IOException {
    moveLoops(1);
    loops.getFirst().close();
    assertThat(findThread(loops.getLast())).isEqualTo(loops.getLast().getHomeThread());
    loops.forEach(ThreadedLoop::close);
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void exceptionOnASharedThreadStopsItsLoops() throws Exception {
    moveLoops(1);
    RuntimeException failure = new IllegalStateException("expected");
    loops
        .get(2)
        .execute(
            () -> {
              throw failure;
            });
    assertThat(failures.take()).isSameAs(failure);
    for (ThreadedLoop loop : loops) {
      loop.getHomeThread().join();
    }
  }

  /** Exchanges frames with every loop until each runs on its expected thread. */
  private void moveLoops(int count) throws IOException {
    threadCount = count;
    do {
      exchangeFrames();
    } while (!loops.stream()
        .allMatch(
            loop -> findThread(loop).equals(loops.get(loop.getIndex() % count).getHomeThread())));
    exchangeFrames();
  }

  private void exchangeFrames() throws IOException {
    nextValue++;
    for (Socket socket : sockets) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(1 + Integer.BYTES);
      output.writeByte(1);
      output.writeInt(nextValue);
    }
    for (Socket socket : sockets) {
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(nextValue);
    }
  }

  private static Thread findThread(ThreadedLoop loop) {
    return CompletableFuture.supplyAsync(Thread::currentThread, loop::execute).join();
  }

  /** Answers through another loop and a timer. */
  private final class Echo implements ConnectionHandler {
    private final ThreadedLoop loop;
    private Connection connection;

    Echo(ThreadedLoop loop) {
      this.loop = loop;
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      int value = body.readInt();
      Runnable answer =
          () -> {
            assertThat(loop.inEventLoop()).isTrue();
            connection.write(loop.getAllocator().buffer().writeInt(value));
          };
      ThreadedLoop other = loops.get((loop.getIndex() + 1) % LOOP_COUNT);
      loop.deferHandOver(
          () -> other.execute(() -> other.schedule(100_000, () -> loop.execute(answer))));
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError(description);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
