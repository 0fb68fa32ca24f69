package io.tandemlog.http.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tandemlog.client.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The event loop never runs, so the clients need no server. */
class ClientPoolTest {
  private final List<String> closedCredentials = new ArrayList<>();
  private final ClientPool pool =
      new ClientPool(
          null,
          new EmbeddedChannel().eventLoop(),
          new Quota("clients", 1),
          new Quota("shared_clients", 2),
          new Quota("large_record_bytes", 1 << 20),
          new AtomicLong(),
          new Quota("commit_bytes", 1 << 20),
          Compression.NONE);

  @Test
  void idleClientWithPendingCommitsIsClosedOnlyIfNoOtherCanBe() {
    BridgedClient pending = acquireClient("pending");
    pending.getPendingCommitCount().incrementAndGet();
    pending.userCount = 0;
    acquireClient("idle").userCount = 0;

    acquireClient("first");
    assertThat(closedCredentials).containsExactly("idle");
    acquireClient("second");
    assertThat(closedCredentials).containsExactly("idle", "pending");
  }

  private BridgedClient acquireClient(String credential) {
    BridgedClient client = pool.acquire(new ClientPool.Caller(credential, false), false);
    client.whenClosed(_ -> closedCredentials.add(credential));
    return client;
  }
}
