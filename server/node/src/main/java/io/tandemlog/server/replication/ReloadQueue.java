package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one loop's reads of entries that its own replicas need, within a limit in bytes. One read
 * always runs. Unlike those in the {@link TransferBudget}, they never wait for a peer.
 */
final class ReloadQueue {
  private final NodeLoop loop;
  private final Budget budget;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  private record Read(long bytes, Supplier<ByteBuf> work, Consumer<ByteBuf> completion) {}

  ReloadQueue(NodeLoop loop, long limitBytes) {
    this.loop = loop;
    budget = Budget.createRoot(limitBytes, /* reserveBytes= */ 0);
  }

  /** Returns what each of {@code groupCount} groups may keep of its reads until it applies it. */
  long getShareBytes(int groupCount) {
    return budget.getLimitBytes() / Math.max(1, groupCount);
  }

  /** Runs {@code work}, which reads {@code bytes}, on a worker, and then {@code completion}. */
  void submit(long bytes, Supplier<ByteBuf> work, Consumer<ByteBuf> completion) {
    waiting.add(new Read(bytes, work, completion));
    startReads();
  }

  private void startReads() {
    while (!waiting.isEmpty()
        && (budget.getUsedBytes() == 0 || waiting.element().bytes <= budget.getFreeBytes())) {
      Read read = waiting.remove();
      budget.chargeBytes(read.bytes);
      loop.runBlocking(
          Priority.COMMIT,
          read.work,
          entries -> {
            read.completion.accept(entries);
            budget.releaseBytes(read.bytes);
            startReads();
          });
    }
  }
}
