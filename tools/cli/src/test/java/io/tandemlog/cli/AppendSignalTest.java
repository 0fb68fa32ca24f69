package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Welcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Signals {@code append} while a gateway holds its transaction and does not answer. */
@Timeout(120)
class AppendSignalTest {
  private static final String DATA = "unanswered record";

  @Test
  void signalReportsAnUnknownOutcome() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      Process process = CommandProcess.startCommand("append", "a", DATA, "--servers", address);
      try (Socket gateway = listener.accept()) {
        sendWelcome(gateway);
        waitForData(gateway);

        process.toHandle().destroy();

        assertThat(process.inputReader(UTF_8).lines())
            .singleElement()
            .asString()
            .contains("\"status\":\"unknown\"", "\"retryable\":false");
        assertThat(process.waitFor()).isNotZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }

  private static void sendWelcome(Socket gateway) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    new Welcome(Hello.VERSION, 0, 1, 1, 1, 1 << 20, List.of(), 0, 0).writeFrame(frame);
    gateway.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  private static void waitForData(Socket gateway) throws IOException {
    StringBuilder received = new StringBuilder();
    while (received.indexOf(DATA) < 0) {
      byte[] next = gateway.getInputStream().readNBytes(1);
      assertThat(next).as("the input before the transaction").isNotEmpty();
      received.append(new String(next, ISO_8859_1));
    }
  }
}
