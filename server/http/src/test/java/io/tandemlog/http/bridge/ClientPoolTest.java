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
  private final Quota sharedQuota = new Quota("shared_clients", 10);
  private final ClientPool pool =
      new ClientPool(
          null,
          new EmbeddedChannel().eventLoop(),
          new Quota("clients", 1),
          sharedQuota,
          /* maxUnusedCount= */ 2,
          new Quota("large_record_bytes", 1 << 20),
          new AtomicLong(),
          new Quota("commit_bytes", 1 << 20),
          Compression.NONE);

  @Test
  void idleClientWithPendingCommitsIsClosedOnlyIfNoOtherCanBe() {
    releaseWithPendingCommit("pending");
    pool.release(acquireClient("idle"));

    releaseWithPendingCommit("first");
    assertThat(closedCredentials).containsExactly("idle");
    releaseWithPendingCommit("second");
    assertThat(closedCredentials).containsExactly("idle", "pending");
    assertThat(sharedQuota.getUsedAmount()).isEqualTo(2);
  }

  @Test
  void clientWithARunningRequestIsNeverClosed() {
    releaseWithPendingCommit("running");
    acquireClient("running");
    pool.release(acquireClient("running"));

    List.of("first", "second", "third").forEach(this::releaseWithPendingCommit);

    assertThat(closedCredentials).containsExactly("first");
  }

  private void releaseWithPendingCommit(String credential) {
    BridgedClient client = acquireClient(credential);
    client.getPendingCommitCount().incrementAndGet();
    pool.release(client);
  }

  private BridgedClient acquireClient(String credential) {
    BridgedClient client = pool.acquireShared(new ClientPool.Caller(credential, false));
    client.isClusterInitialized = true;
    client.whenClosed(_ -> closedCredentials.add(credential));
    return client;
  }
}
