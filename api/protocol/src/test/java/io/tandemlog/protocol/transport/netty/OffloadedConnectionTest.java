package io.tandemlog.protocol.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OffloadedConnectionTest {
  private static final int TIMEOUT_SECONDS = 30;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop owner = NettyEventLoop.start("owner", failures::add);
  private final IoLoop ioLoop = new IoLoop("io", owner, failures::add);
  private final RecordingHandler handler = new RecordingHandler();
  private final Socket remote = new Socket();

  @BeforeEach
  void connectRemote() throws IOException {
    ioLoop.startThread();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    NettyListener listener = NettyListener.bind(owner, new InetSocketAddress(loopback, 0));
    listener.startAccepting(null, 1, () -> ioLoop, () -> handler);
    remote.connect(new InetSocketAddress(loopback, listener.getPort()));
    remote.setSoTimeout((int) SECONDS.toMillis(TIMEOUT_SECONDS));
  }

  @AfterEach
  void closeLoops() throws IOException {
    remote.close();
    owner.close();
    ioLoop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void framesArriveIntactInOrderAndBeforeTheClose() throws Exception {
    Random random = new Random(1);
    List<byte[]> bodies = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(20))];
      random.nextBytes(body);
      bodies.add(body);
    }

    sendFrames(bodies).get(TIMEOUT_SECONDS, SECONDS);
    remote.close();

    handler.closeReason.get(TIMEOUT_SECONDS, SECONDS);
    assertThat(handler.bodies).hasSameSizeAs(bodies);
    for (int i = 0; i < bodies.size(); i++) {
      assertThat(handler.bodies.get(i)).isEqualTo(ByteBuffer.wrap(bodies.get(i)));
    }
  }

  @Test
  void slowHandlerThatStopsReadingHoldsOnlyTheFirstPieceOfALargeFrame() throws Exception {
    Connection connection = handler.opened.get(TIMEOUT_SECONDS, SECONDS);
    handler.stopsAtPartialFrame = true;

    CompletableFuture<Void> sending = sendFrames(List.of(new byte[10], new byte[8 << 20]));
    handler.readingStopped.get(TIMEOUT_SECONDS, SECONDS);
    Thread.sleep(200);
    assertThat(handler.partialFrameCapacity).isLessThanOrEqualTo(16 << 10);

    owner.execute(() -> connection.setReading(true));
    sending.get(TIMEOUT_SECONDS, SECONDS);
    remote.close();
    handler.closeReason.get(TIMEOUT_SECONDS, SECONDS);
    assertThat(handler.bodies).hasSize(2);
  }

  @Test
  void unwritableConnectionReportsWhenTheRemoteSideHasRead() throws Exception {
    Connection connection = handler.opened.get(TIMEOUT_SECONDS, SECONDS);
    byte[] bytes = new byte[16 << 20];

    CompletableFuture<Boolean> isWritable =
        CompletableFuture.supplyAsync(
            () -> {
              connection.write(Unpooled.wrappedBuffer(bytes));
              return connection.isWritable();
            },
            owner::execute);

    assertThat(isWritable.get(TIMEOUT_SECONDS, SECONDS)).isFalse();
    remote.getInputStream().skipNBytes(bytes.length);
    assertThat(handler.writableEvents.tryAcquire(TIMEOUT_SECONDS, SECONDS)).isTrue();
  }

  private CompletableFuture<Void> sendFrames(List<byte[]> bodies) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            for (byte[] body : bodies) {
              ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + 1 + body.length);
              frame.putInt(1 + body.length).put((byte) 1).put(body);
              remote.getOutputStream().write(frame.array());
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static final class RecordingHandler implements ConnectionHandler {
    private static final long SLOW_HANDLER_NANOS = 100_000_000;

    final CompletableFuture<Connection> opened = new CompletableFuture<>();
    final CompletableFuture<Boolean> readingStopped = new CompletableFuture<>();
    final CompletableFuture<String> closeReason = new CompletableFuture<>();
    final Semaphore writableEvents = new Semaphore(0);
    final List<ByteBuffer> bodies = new ArrayList<>();
    volatile boolean stopsAtPartialFrame;
    volatile int partialFrameCapacity;

    @Override
    public void onOpen(Connection connection) {
      connection.setMaxFrameBytes(16 << 20);
      opened.complete(connection);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      bodies.add(ByteBuffer.wrap(ByteBufUtil.getBytes(body)));
    }

    @Override
    public void onPartialFrame(int length, ByteBuf received) {
      partialFrameCapacity = Math.max(partialFrameCapacity, received.capacity());
      if (stopsAtPartialFrame && !readingStopped.isDone()) {
        LockSupport.parkNanos(SLOW_HANDLER_NANOS);
        opened.join().setReading(false);
        readingStopped.complete(true);
      }
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError(description);
    }

    @Override
    public void onWritable() {
      writableEvents.release();
    }

    @Override
    public void onClosed(String reason) {
      closeReason.complete(reason);
    }
  }
}
