package io.tandemlog.backup;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.store.UrlSigner;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.transport.EventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a backup or a restore runs on. Its logic runs on {@code loop}, where all the futures of this
 * class complete.
 *
 * @param isRelayed whether objects pass through this process even if nodes could reach the store
 * @param workers run the calls of the store
 * @param objectBytes the size at which a node ends an object, unless it has too little memory
 */
public record BackupContext(
    RelayConnections connections,
    BackupTarget target,
    boolean isRelayed,
    EventLoop loop,
    Executor workers,
    int objectBytes,
    ProgressListener progress) {
  private static final int TRANSFERS_PER_NODE = 4;

  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Well below a connection's limit of requests. */
  static final int MAX_PARALLEL_CALLS = 256;

  /** Returns null if objects pass through this process. */
  @Nullable UrlSigner getSigner() {
    return isRelayed ? null : target.store().getUrlSigner();
  }

  int getTransferCount(BackupResponse cluster) {
    return getSigner() == null
        ? RelayConnections.TRANSFER_COUNT
        : Math.min(TRANSFERS_PER_NODE * cluster.getNodeCount(), MAX_PARALLEL_CALLS);
  }

  /**
   * Runs {@code attempt} with the cluster's description, and again with a new one after a lost pin,
   * a lost claim or a split.
   *
   * @param notice starts the message about each repeat
   * @param hasProgressed whether the attempt that has just failed has brought the end nearer, so
   *     that it does not count
   */
  <T> CompletableFuture<T> runAttempts(
      String notice,
      Function<BackupResponse, CompletableFuture<T>> attempt,
      BooleanSupplier hasProgressed) {
    return runAttempts(notice, attempt, hasProgressed, MAX_ATTEMPT_COUNT);
  }

  private <T> CompletableFuture<T> runAttempts(
      String notice,
      Function<BackupResponse, CompletableFuture<T>> attempt,
      BooleanSupplier hasProgressed,
      int remainingCount) {
    return callNode(0, BackupRoute.GATEWAY, BackupRequest.newBuilder().setDescribeCluster(true))
        .thenCompose(attempt)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = failure.getCause();
              int nextCount = hasProgressed.getAsBoolean() ? MAX_ATTEMPT_COUNT : remainingCount - 1;
              if (nextCount > 0
                  && (cause instanceof ClaimLostException
                      || (cause instanceof TandemException error
                          && error.getCode() == ErrorCode.EXPIRED))) {
                progress.onNotice(notice + " after " + cause.getMessage());
                return sleepFor(RETRY_DELAY)
                    .thenCompose(_ -> runAttempts(notice, attempt, hasProgressed, nextCount));
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  CompletableFuture<BackupResponse> callNode(
      int partitionId, int nodeId, BackupRequest.Builder request) {
    return callNode(connections.getMainClient(), partitionId, nodeId, request);
  }

  /** Like {@link #callNode}, for a request or a response that may hold an object. */
  CompletableFuture<BackupResponse> transferObject(
      int partitionId, int nodeId, BackupRequest.Builder request) {
    RelayConnections.Connection connection = connections.selectConnection();
    connection.transferCount++;
    return callNode(connection.client, partitionId, nodeId, request)
        .whenComplete((_, _) -> connection.transferCount--);
  }

  private CompletableFuture<BackupResponse> callNode(
      TandemClient client, int partitionId, int nodeId, BackupRequest.Builder request) {
    return returnToLoop(
        client
            .sendBackupRequest(new BackupRoute(partitionId, nodeId), request.build().toByteArray())
            .thenApply(BackupContext::parseResponse));
  }

  CompletableFuture<JsonNode> runCommand(String command, JsonNode arguments) {
    return returnToLoop(
        connections
            .getMainClient()
            .admin(command, arguments.toString())
            .thenApply(JsonMapper.shared()::readTree));
  }

  <T> CompletableFuture<T> runBlocking(Supplier<T> work) {
    return returnToLoop(CompletableFuture.supplyAsync(work, workers));
  }

  private CompletableFuture<?> sleepFor(Duration delay) {
    CompletableFuture<Duration> elapsed = new CompletableFuture<>();
    loop.schedule(delay.toNanos(), () -> elapsed.complete(delay));
    return elapsed;
  }

  /** Starts an operation on the loop. May be called on any thread. */
  <T> CompletableFuture<T> startOnLoop(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(Supplier::get, loop::execute);
  }

  private <T> CompletableFuture<T> returnToLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, loop::execute);
  }

  private static BackupResponse parseResponse(byte[] bytes) {
    try {
      // An exported object then shares the memory of the response.
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      return BackupResponse.parser().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
