package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientBuilderTest {
  private static final List<String> LEARNED_ADDRESSES = List.of("localhost:1", "other.invalid:1");

  /** Returns the addresses for which the client would open a socket. It opens none. */
  private static List<String> listDialedAddresses(ClientBuilder builder) {
    List<String> dialedAddresses = new ArrayList<>();
    var loop =
        new NettyEventLoop("test", error -> {}) {
          @Override
          public void connect(String address, ConnectionHandler handler) {
            dialedAddresses.add(address);
          }
        };
    loop.abort();
    LEARNED_ADDRESSES.forEach(address -> builder.createConnector(loop).accept(address, null));
    loop.startThread();
    loop.close();
    return dialedAddresses;
  }

  @Test
  void sendsNoPlaintextCredentialToALearnedAddress() {
    assertThat(listDialedAddresses(TandemClient.builder().token("token")))
        .containsExactly("localhost:1");
  }

  @Test
  void dialsEveryLearnedAddressIfNoCredentialIsAtRisk() {
    assertThat(listDialedAddresses(TandemClient.builder())).isEqualTo(LEARNED_ADDRESSES);
    ClientBuilder insecure = TandemClient.builder().token("token").allowPlaintextCredential(true);
    assertThat(listDialedAddresses(insecure)).isEqualTo(LEARNED_ADDRESSES);
  }
}
