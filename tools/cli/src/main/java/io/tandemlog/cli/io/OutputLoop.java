package io.tandemlog.cli.io;

import io.tandemlog.client.TandemClient;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs a client's handlers on the command's thread, and flushes the output whenever none is ready.
 *
 * <p>A slow reader holds back the client's credit. A read's consumer can move to another thread
 * while a flush blocks, so it must hold the writer's monitor. The queue is bounded by the client's
 * delivery budget, or by the command's limit on unprinted results.
 */
public final class OutputLoop implements Executor {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final ResultWriter writer;

  public OutputLoop(ResultWriter writer) {
    this.writer = writer;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Runs tasks until {@code completion} is done, and returns its result as {@code join} does. */
  public <T> T runUntilDone(CompletableFuture<T> completion) throws InterruptedException {
    var _ = completion.whenComplete((_, _) -> execute(() -> {}));
    while (!completion.isDone()) {
      Runnable task = tasks.poll();
      if (task == null) {
        writer.flush();
        task = tasks.take();
      }
      task.run();
    }
    return completion.join();
  }

  /** Closes {@code client}, which waits until this loop has told its handlers about the close. */
  public void closeClient(TandemClient client) throws InterruptedException {
    CompletableFuture<Void> closed = CompletableFuture.runAsync(client::close);
    var _ = closed.whenComplete((_, _) -> execute(() -> {}));
    while (!closed.isDone()) {
      tasks.take().run();
    }
  }
}
