package io.tandemlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsolatingProxyTest {
  private static final int DIALING_NODE = 0;
  private static final int LISTENING_NODE = 1;
  private static final int OTHER_NODE = 2;

  @ParameterizedTest
  @ValueSource(ints = {DIALING_NODE, LISTENING_NODE})
  void holdsBytesAndCloseUntilHealed(int isolatedNode) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        IsolatingProxy proxy =
            new IsolatingProxy(3, _ -> "127.0.0.1:" + listener.getLocalPort(), _ -> DIALING_NODE);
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
