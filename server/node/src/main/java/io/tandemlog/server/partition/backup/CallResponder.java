package io.tandemlog.server.partition.backup;

import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.BackupCalls;
import org.jspecify.annotations.Nullable;

/** Answers one of the {@link BackupCalls}. Only its first answer counts. */
final class CallResponder {
  private final Messenger messenger;
  final int nodeId;
  private final BackupCalls.Request call;
  private boolean isAnswered;

  CallResponder(Messenger messenger, int nodeId, BackupCalls.Request call) {
    this.messenger = messenger;
    this.nodeId = nodeId;
    // The body can be a whole object.
    this.call = new BackupCalls.Request(call.replyLoopIndex(), call.token(), new byte[0]);
  }

  boolean isAnswered() {
    return isAnswered;
  }

  void sendSuccess() {
    sendResult(BackupResponse.newBuilder());
  }

  void sendResult(BackupResponse.Builder result) {
    sendReply(null, result.build().toByteArray());
  }

  void sendError(ErrorCode code, String message) {
    sendError(ErrorDetail.of(code, message));
  }

  void sendError(ErrorDetail error) {
    sendReply(error, new byte[0]);
  }

  private void sendReply(@Nullable ErrorDetail error, byte[] result) {
    if (!isAnswered) {
      isAnswered = true;
      BackupCalls.sendReply(messenger, nodeId, call, error, result);
    }
  }
}
