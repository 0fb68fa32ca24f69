package io.tandemlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.http.bridge.Quota;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CommitChargeTest {
  private final List<CompletableFuture<?>> waits = new ArrayList<>();

  @Test
  void waitsThatFailFastAreRepeatedOncePerSecond() throws IOException {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    Quota quota = new Quota("commit_bytes", 1 << 20);
    AtomicLong pendingCount = new AtomicLong();
    CommitCharge charge =
        new CommitCharge(
            new TokenShares(quota, _ -> false),
            "",
            createRecordingClient(),
            pendingCount,
            channel.eventLoop());
    Transaction transaction = Transaction.builder().append("a", "x").idempotencyKey("k").build();
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        TandemClient owner =
            TandemClient.builder().servers("127.0.0.1:" + silent.getLocalPort()).build()) {
      owner.commit(transaction, Duration.ofMillis(1)).handle((_, error) -> error).join();
      charge.acquire(100, 1);
      charge.holdWhilePending(transaction, CompletableFuture.completedFuture(null), 100);

      for (int second = 0; second < 3; second++) {
        assertThat(waits).hasSize(second);
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runPendingTasks();
        waits.getLast().completeExceptionally(new IOException("failed fast"));
      }
      assertThat(quota.getUsedAmount()).isPositive();
      assertThat(pendingCount).hasValue(1);
    }

    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(quota.getUsedAmount()).isZero();
    assertThat(pendingCount).hasValue(0);
  }

  /** Returns a client whose every call adds its future to {@link #waits}. */
  private TandemClient createRecordingClient() {
    return (TandemClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TandemClient.class},
            (_, _, _) -> {
              waits.add(new CompletableFuture<>());
              return waits.getLast();
            });
  }
}
