package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection that sends frames which the client library never would. */
final class RawConnection implements ConnectionHandler, AutoCloseable {
  /** The type of the pseudo-frame that reports the close. Its body is the reason. */
  static final int CLOSED = -1;

  private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop =
      NettyEventLoop.start("raw-connection", failure -> onClosed(failure.toString()));
  private final Hello hello;
  private @Nullable Connection connection;

  record Frame(int type, ByteBuf body) {}

  RawConnection(String address, TlsFiles files, Hello hello) throws IOException {
    this.hello = hello;
    TlsContexts tls = new TlsContexts(files);
    loop.execute(() -> loop.connect(address, tls, this));
  }

  Frame takeFrame() throws InterruptedException {
    return frames.take();
  }

  ErrorDetail takeConnectionError() throws InterruptedException {
    Frame frame = takeFrame();
    assertThat(frame.type()).as(frame.body().toString(UTF_8)).isEqualTo(FrameType.CONNECTION_ERROR);
    return ErrorDetail.read(frame.body());
  }

  /** Sends a frame, once the answer to HELLO has been taken. */
  void sendFrame(int frameType, Consumer<ByteBuf> bodyWriter) {
    ByteBuf output = Unpooled.buffer();
    int startIndex = Wire.beginFrame(output, frameType);
    bodyWriter.accept(output);
    Wire.endFrame(output, startIndex);
    loop.execute(() -> requireNonNull(connection).write(output));
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    ByteBuf output = Unpooled.buffer();
    hello.writeFrame(output);
    opened.write(output);
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    frames.add(new Frame(frameType, Unpooled.copiedBuffer(body)));
  }

  @Override
  public void onMalformedFrame(String description) {}

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {
    frames.add(new Frame(CLOSED, Unpooled.copiedBuffer(reason, UTF_8)));
  }

  @Override
  public void close() {
    loop.close();
  }
}
