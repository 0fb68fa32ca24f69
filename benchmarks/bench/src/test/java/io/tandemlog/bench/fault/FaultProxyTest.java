package io.tandemlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.bench.driver.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultProxyTest {
  private static final int DIALING_NODE = 0;
  private static final int LISTENING_NODE = 1;
  private static final int OTHER_NODE = 2;

  @Test
  void delaysANodesOutputToAClientInOrderAndDoesNotCutIt() throws IOException {
    Duration delay = Duration.ofMillis(200);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FaultProxy proxy =
            new FaultProxy(2, _ -> "127.0.0.1:" + listener.getLocalPort(), _ -> FaultProxy.CLIENT);
        Socket client = new Socket()) {
      proxy.setIsolated(LISTENING_NODE, true);
      proxy.setDelay(LISTENING_NODE, delay);
      client.connect(Addresses.parseAddress(proxy.getAddress(LISTENING_NODE)));
      long startNanos;
      try (Socket accepted = listener.accept()) {
        startNanos = System.nanoTime();
        accepted.getOutputStream().write(1);
        accepted.getOutputStream().write(2);
      }
      assertThat(client.getInputStream().read()).isEqualTo(1);
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());
      assertThat(client.getInputStream().readAllBytes()).containsExactly(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {DIALING_NODE, LISTENING_NODE})
  void holdsBytesAndCloseUntilHealed(int isolatedNode) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FaultProxy proxy =
            new FaultProxy(3, _ -> "127.0.0.1:" + listener.getLocalPort(), _ -> DIALING_NODE);
        Socket dialed = new Socket()) {
      proxy.setIsolated(OTHER_NODE, true);
      dialed.connect(Addresses.parseAddress(proxy.getAddress(LISTENING_NODE)));
      try (Socket accepted = listener.accept()) {
        dialed.getOutputStream().write(1);
        assertThat(accepted.getInputStream().read()).isEqualTo(1);

        proxy.setIsolated(isolatedNode, true);
        dialed.getOutputStream().write(2);
        dialed.shutdownOutput();
        accepted.setSoTimeout(200);
        assertThatThrownBy(() -> accepted.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);

        proxy.setIsolated(isolatedNode, false);
        accepted.setSoTimeout(0);
        assertThat(accepted.getInputStream().readAllBytes()).containsExactly(2);
      }
    }
  }
}
