package io.tandemlog.bench.driver;

import io.tandemlog.checker.digest.DeliveredRecord;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adapts one {@link TandemClient} to {@link DriverClient}. */
public final class TandemDriverClient implements DriverClient {

  private final @Nullable ExecutorService listenerExecutor;
  private final TandemClient client;
  private final long maxPendingBytes;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final Consumer<TandemDriverClient> closeListener;

  TandemDriverClient(
      ClientBuilder builder,
      EventLoop loop,
      long maxPendingBytes,
      boolean hasSlowListeners,
      Consumer<TandemDriverClient> closeListener) {
    this.maxPendingBytes = maxPendingBytes;
    this.closeListener = closeListener;

    // The client's delivery budget bounds the queue.
    listenerExecutor =
        hasSlowListeners
            ? new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("bench-slow-listener").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy())
            : null;
    client =
        builder
            .eventLoop(loop)
            // An outage fails transactions above half of this. Those within maxPendingBytes wait.
            .submissionBufferBytes(3 * maxPendingBytes)
            .handlerExecutor(listenerExecutor == null ? Runnable::run : listenerExecutor)
            .build();
  }

  ClientStatistics getStatistics() {
    return client.getStatistics();
  }

  /** Runs an administrative command, and returns its JSON result. */
  public CompletableFuture<String> runAdminCommand(String command, String argumentsJson) {
    return client.admin(command, argumentsJson);
  }

  public void appendText(String stream, String text) {
    client.commit(Transaction.builder().append(stream, text).build()).join();
  }

  public String awaitFirstText(String stream, Duration timeout)
      throws IOException, InterruptedException {
    try (RecordIterator records =
        client.createIterator(stream, FollowOptions.from(Position.offset(0)))) {
      StreamRecord record = records.poll(timeout);
      if (record == null) {
        throw new IOException(
            "stream " + stream + " got no record in " + timeout.toSeconds() + " s");
      }
      return record.getText();
    }
  }

  @Override
  public CompletableFuture<Void> whenConnected() {
    return client.whenConnected();
  }

  @Override
  public boolean isWritable() {
    return pendingBytes.get() < maxPendingBytes;
  }

  @Override
  public boolean isMostlyEmpty() {
    return pendingBytes.get() < maxPendingBytes / 2;
  }

  @Override
  public boolean trySubmit(
      List<Append> appends, @Nullable String idempotencyKey, CommitListener listener) {
    if (!isWritable()) {
      return false;
    }
    Transaction.Builder builder = Transaction.builder();
    long appendBytes = 0;
    for (Append append : appends) {
      appendBytes += append.stream().length() + append.data().length;
      builder.appendWithoutCopy(append.stream(), append.data(), Map.of());
    }
    if (idempotencyKey != null) {
      builder.idempotencyKey(idempotencyKey);
    }
    long byteCount = appendBytes + Limits.COMMIT_OVERHEAD_BYTES;
    Transaction transaction = builder.build();
    String sender = transaction.getSender();
    CompletableFuture<CommitResult> future = client.commit(transaction);
    pendingBytes.addAndGet(byteCount);
    var _ =
        future.whenComplete(
            (result, error) -> {
              pendingBytes.addAndGet(-byteCount);
              if (error == null) {
                listener.onCommitted(
                    new Acknowledgement(
                        result.getTimestamp(), result.getOffsets(), result.isDuplicate()));
              } else {
                // The benchmark never commits a failed object again.
                client.discardFailed(sender);
                TandemException cause = TandemException.unwrap(error);
                listener.onFailed(cause.isOutcomeKnown(), cause.getLocalizedMessage());
              }
            });
    return true;
  }

  @Override
  public FollowHandle follow(String stream, long start, long recordLimit, FollowListener listener) {
    Position position =
        start == EARLIEST
            ? Position.earliest()
            : start == TAIL ? Position.tail() : Position.offset(start);
    FollowOptions options = FollowOptions.from(position).withManualDemand(recordLimit);
    return client.follow(stream, options, new HandlerAdapter(listener))::close;
  }

  @Override
  public CompletableFuture<List<OffsetRange>> stat(List<String> streams) {
    return client
        .stat(streams)
        .thenApply(
            states ->
                states.stream()
                    .map(state -> new OffsetRange(state.firstOffset(), state.nextOffset()))
                    .toList());
  }

  @Override
  public void setReading(boolean isReading) {
    client.setReading(isReading);
  }

  @Override
  public void reconnect() {
    client.reconnect();
  }

  @Override
  public void crash() {
    client.abort();
    close();
  }

  @Override
  public void close() {
    // The run has already counted unfinished commits as unknown, and does not wait for them.
    if (pendingBytes.get() > 0) {
      client.abort();
    }
    client.close();
    if (listenerExecutor != null) {
      listenerExecutor.shutdown();
    }
    closeListener.accept(this);
  }

  private record HandlerAdapter(FollowListener listener) implements FollowHandler {
    @Override
    public void onOpened(String stream, long offset) {
      listener.onOpened(offset);
    }

    @Override
    public void onRecord(StreamRecord record) {
      listener.onRecord(
          new DeliveredRecord(
              record.getOffset(),
              record.getTimestamp(),
              record.getClientId(),
              record.getSequence(),
              record.getData()));
    }

    @Override
    public void onError(String stream, TandemException error) {
      if (error.getCode() != ErrorCode.CLIENT_CLOSED) {
        listener.onEnded(error.getCode() == ErrorCode.OFFSET_TRIMMED, error.getLocalizedMessage());
      }
    }
  }
}
