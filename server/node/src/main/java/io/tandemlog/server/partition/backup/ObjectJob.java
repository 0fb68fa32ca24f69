package io.tandemlog.server.partition.backup;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.api.LogReleasedException;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.StoreDamageException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps of one object's export or import. The first failure of a step answers the call. */
record ObjectJob(LoopContext context, CallResponder responder, Runnable onEnded) {
  <T> void runOnDiskWorker(Supplier<T> step, Consumer<T> nextStep) {
    context.loop().runBlocking(Priority.MAINTENANCE, () -> runStep(step, nextStep), Runnable::run);
  }

  <T> void runOnTransferWorker(Function<UrlClient, T> step, Consumer<T> nextStep) {
    context
        .loop()
        .runTransfer(client -> runStep(() -> step.apply(client), nextStep), Runnable::run);
  }

  void endWithResult(BackupResponse.Builder result) {
    responder.sendResult(result);
    context.loop().execute(onEnded);
  }

  /** Rethrows a {@code failure} that is the node's own concern, such as damage to its store. */
  void endWithFailure(RuntimeException failure) {
    ErrorCode code =
        switch (failure) {
          case StoreDamageException e -> throw e;
          // A repair of the damaged record has started.
          case ObjectStoreException _, CorruptionException _ -> ErrorCode.UNAVAILABLE;
          case LogReleasedException _ -> ErrorCode.EXPIRED;
          case DamagedObjectException _ -> ErrorCode.RECORD_DAMAGED;
          case MalformedFrameException _ -> ErrorCode.INVALID_REQUEST;
          default -> throw failure;
        };
    String cause =
        code == ErrorCode.EXPIRED
            ? "the disk has no room to keep trimmed records for the backup"
            : failure.getMessage();
    endWithError(code, cause);
  }

  void endWithError(ErrorCode code, @Nullable String cause) {
    responder.sendError(code, "node " + context.cluster().getLocalNodeId() + ": " + cause);
    context.loop().execute(onEnded);
  }

  /** Returns what runs next on the loop. */
  private <T> Runnable runStep(Supplier<T> step, Consumer<T> nextStep) {
    try {
      T value = step.get();
      return () -> nextStep.accept(value);
    } catch (RuntimeException e) {
      return () -> endWithFailure(e);
    }
  }
}
