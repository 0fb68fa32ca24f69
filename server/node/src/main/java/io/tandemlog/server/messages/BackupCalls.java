package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's calls for backups and restores. Unlike {@link UpstreamRequests}, a call can go to any
 * node, may take long, and is never repeated here.
 */
public final class BackupCalls implements Messenger.Listener {
  /** Its body is a client's {@code BackupRequest}, which the gateway has not parsed. */
  public static final MessageType<Request> CLIENT_CALL = createCallType(MessageId.BACKUP_CALL);

  /** Its body is a {@code RestorePart}. */
  public static final MessageType<Request> RESTORE_PART = createCallType(MessageId.RESTORE_PART);

  private static final MessageType<Reply> REPLY =
      MessageType.of(MessageId.BACKUP_REPLY, Lane.BULK, Reply::read, Reply::write);

  private final LoopContext context;
  private final Map<Long, Call> callsByToken = new LinkedHashMap<>();
  private long nextToken;

  /** A call on the wire. The reply repeats {@code token}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Request(int replyLoopIndex, long token, byte[] body) {
    static Request read(ByteBuf input) {
      return new Request(
          MessageTargets.readLoopIndex(input), input.readLong(), Wire.readBytes(input));
    }

    void write(ByteBuf output) {
      Wire.writeBytes(
          Wire.reserveBytes(output, body.length).writeByte(replyLoopIndex).writeLong(token), body);
    }
  }

  private record Call(
      int nodeId, ErrorCode resetCode, Consumer<byte[]> onResult, Consumer<ErrorDetail> onError) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Reply(long token, @Nullable ErrorDetail error, byte[] result) {
    static Reply read(ByteBuf input) {
      return new Reply(
          input.readLong(),
          input.readBoolean() ? ErrorDetail.read(input) : null,
          Wire.readBytes(input));
    }

    void write(ByteBuf output) {
      output.writeLong(token).writeBoolean(error != null);
      if (error != null) {
        error.write(output);
      }
      Wire.writeBytes(Wire.reserveBytes(output, result.length), result);
    }
  }

  public BackupCalls(LoopContext context) {
    this.context = context;
    // A random start keeps a late reply to an earlier process from matching a new call.
    nextToken = context.loop().getRandom().nextLong();
    context.messenger().register(REPLY, (_, _, reply) -> onReply(reply));
    context.messenger().addListener(this);
  }

  /** Answers {@code call}, which came from {@code nodeId}. Every call must get one answer. */
  public static void sendReply(
      Messenger messenger, int nodeId, Request call, @Nullable ErrorDetail error, byte[] result) {
    messenger.send(
        nodeId,
        MessageTargets.ofLoop(call.replyLoopIndex()),
        REPLY,
        new Reply(call.token(), error, result));
  }

  /** Calls the partition's leader. If that is unreachable, the error is retryable. */
  public void callLeader(
      int partitionId,
      MessageType<Request> type,
      byte[] body,
      Consumer<byte[]> onResult,
      Consumer<ErrorDetail> onError) {
    int leaderId = context.cluster().getLeader(partitionId);
    if (leaderId == ClusterView.NO_NODE) {
      onError.accept(
          ErrorDetail.of(ErrorCode.UNAVAILABLE, "partition " + partitionId + " has no leader"));
    } else {
      sendCall(
          partitionId, type, body, new Call(leaderId, ErrorCode.UNAVAILABLE, onResult, onError));
    }
  }

  /** Calls the partition's loop on {@code nodeId}. If that is unreachable, the error is final. */
  public void callNode(
      int nodeId,
      int partitionId,
      byte[] body,
      Consumer<byte[]> onResult,
      Consumer<ErrorDetail> onError) {
    sendCall(
        partitionId, CLIENT_CALL, body, new Call(nodeId, ErrorCode.EXPIRED, onResult, onError));
  }

  @Override
  public void onPeerReset(int nodeId) {
    List<Call> failedCalls =
        callsByToken.values().stream().filter(call -> call.nodeId == nodeId).toList();
    callsByToken.values().removeIf(call -> call.nodeId == nodeId);
    for (Call call : failedCalls) {
      call.onError.accept(ErrorDetail.of(call.resetCode, "node " + nodeId + " is unreachable"));
    }
  }

  private void sendCall(int partitionId, MessageType<Request> type, byte[] body, Call call) {
    callsByToken.put(nextToken, call);
    context
        .messenger()
        .send(
            call.nodeId,
            partitionId,
            type,
            new Request(context.loop().getIndex(), nextToken++, body));
  }

  private void onReply(Reply reply) {
    Call call = callsByToken.remove(reply.token);
    if (call != null && reply.error != null) {
      call.onError.accept(reply.error);
    } else if (call != null) {
      call.onResult.accept(reply.result);
    }
  }

  private static MessageType<Request> createCallType(MessageId id) {
    return MessageType.of(id, Lane.BULK, Request::read, Request::write);
  }
}
