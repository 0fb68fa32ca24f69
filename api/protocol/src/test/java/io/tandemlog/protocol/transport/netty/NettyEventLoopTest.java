package io.tandemlog.protocol.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.Epoll;
import io.netty.util.NetUtil;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.PacketCounts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest implements ConnectionHandler {
  private static final int FRAME_BYTES = 64 << 10;

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop =
      NettyEventLoop.start("test-loop", failure -> events.add(failure.toString()));
  private volatile int writtenBytes;
  private Connection openedConnection;
  private Runnable cancelConnect = () -> {};

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void phasesRunInOrder() throws InterruptedException {
    loop.execute(
        () -> {
          loop.schedule(200_000, () -> events.add("late timer"));
          loop.schedule(100_000, () -> events.add("early timer"));
          loop.deferFlush(() -> loop.deferFlush(() -> events.add("flush")));
          loop.deferWork(() -> loop.deferWork(() -> events.add("work")));
          events.add("task");
        });
    for (String expected : List.of("task", "work", "flush", "early timer", "late timer")) {
      assertThat(takeEvent()).isEqualTo(expected);
    }
  }

  @Test
  void failedConnectReportsOnlyAClose() throws Exception {
    String address;
    try (ServerSocket listener = listen()) {
      address = "127.0.0.1:" + listener.getLocalPort();
    }
    loop.execute(() -> loop.connect(address, this));
    assertThat(takeEvent()).startsWith("closed: cannot connect to " + address);
    loop.execute(() -> loop.connect("no port", this));
    assertThat(takeEvent()).contains("is not HOST:PORT");
  }

  @Test
  void cancelledConnectReportsOnlyAClose() throws Exception {
    try (ServerSocket listener = listen()) {
      loop.execute(
          () -> {
            loop.connect("127.0.0.1:" + listener.getLocalPort(), this);
            // This task follows the one that starts to connect, and precedes the one that opens.
            loop.execute(cancelConnect);
          });
      assertThat(takeEvent()).startsWith("closed: cannot connect to ");
    }
  }

  @Test
  void slowReaderMakesTheConnectionUnwritableUntilItReads() throws Exception {
    try (ServerSocket listener = listen()) {
      loop.execute(() -> loop.connect("127.0.0.1:" + listener.getLocalPort(), this));
      try (Socket socket = listener.accept()) {
        assertThat(takeEvent()).isEqualTo("unwritable");
        socket.getInputStream().skipNBytes(writtenBytes);
        assertThat(takeEvent()).isEqualTo("writable");
      }
      assertThat(takeEvent()).startsWith("closed");
    }
  }

  @Test
  void packetsAreCountedOnce() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (ServerSocket listener = listen()) {
      loop.execute(() -> loop.connect("127.0.0.1:" + listener.getLocalPort(), this));
      assertThat(takeEvent()).isEqualTo("unwritable");
      BlockingQueue<PacketCounts> counts = new LinkedBlockingQueue<>();

      loop.execute(
          () -> {
            counts.add(openedConnection.takePacketCounts());
            counts.add(openedConnection.takePacketCounts());
          });

      assertThat(counts.take().sentCount()).isBetween(writtenBytes / 65_536L, writtenBytes / 500L);
      assertThat(counts.take().sentCount()).isZero();
    }
  }

  @Test
  void dialsTheNextAddressOfANameAfterAFailure() throws Exception {
    try (ServerSocket listener = listen();
        Socket unlistening = new Socket()) {
      unlistening.bind(new InetSocketAddress(listener.getInetAddress(), 0));
      List<InetSocketAddress> addresses =
          List.of(
              (InetSocketAddress) unlistening.getLocalSocketAddress(),
              (InetSocketAddress) listener.getLocalSocketAddress());
      loop.execute(() -> new Connector(loop, null, this).connectToAny(addresses, events::add));
      assertThat(takeEvent()).isEqualTo("unwritable");
    }
  }

  @Test
  void startsWithAnyAddressOfThePreferredFamily() throws Exception {
    InetAddress[] addresses = {
      NetUtil.createInetAddressFromIpAddressString("127.0.0.1"),
      NetUtil.createInetAddressFromIpAddressString("::1"),
      NetUtil.createInetAddressFromIpAddressString("127.0.0.2")
    };
    assertThat(
            Stream.generate(() -> Connector.orderAddresses(addresses, 1).get(0).getAddress())
                .limit(100))
        .containsOnly(addresses[0], addresses[2]);
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
  }

  private String takeEvent() throws InterruptedException {
    return events.poll(30, TimeUnit.SECONDS);
  }

  @Override
  public void onConnecting(Runnable cancel) {
    cancelConnect = cancel;
  }

  @Override
  public void onOpen(Connection connection) {
    openedConnection = connection;
    int totalBytes = 0;
    while (connection.isWritable()) {
      connection.write(loop.getAllocator().buffer(FRAME_BYTES).writeZero(FRAME_BYTES));
      totalBytes += FRAME_BYTES;
    }
    writtenBytes = totalBytes;
    events.add("unwritable");
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {}

  @Override
  public void onMalformedFrame(String description) {}

  @Override
  public void onWritable() {
    events.add("writable");
  }

  @Override
  public void onClosed(String reason) {
    events.add("closed: " + reason);
  }
}
