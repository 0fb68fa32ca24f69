package io.tandemlog.server.gateway.request;

import static io.tandemlog.server.gateway.output.InvalidRequestException.readTaggedFields;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.Delete;
import io.tandemlog.server.messages.StreamMessages.DeleteListed;
import io.tandemlog.server.messages.StreamMessages.Trim;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The requests of one connection: the frames that a RESPONSE answers. */
public final class ConnectionRequests {
  public static final ErrorDetail NOT_INITIALIZED =
      ErrorDetail.of(
          ErrorCode.NOT_INITIALIZED,
          "this node is starting, or belongs to no cluster; \"tandem status\" says which");

  /** A request that no partition has answered for this long fails, and the client may repeat it. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The share of a connection's requests that may wait for a partition that is unavailable. */
  private static final int MAX_WAITING_REQUESTS = Limits.MAX_REQUESTS_PER_CONNECTION / 4;

  /** A connection at its request limit is blocked if none has made progress for this long. */
  private static final long BLOCKED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_STREAMS_IN_REQUESTS = 4 * Limits.MAX_STAT_STREAMS;

  /** A request or a response of this size is never refused for lack of memory. */
  private static final int SMALL_FRAME_BYTES = 1024;

  /** The estimated heap memory of an unanswered request. */
  private static final int REQUEST_BYTES = 512;

  /** It holds a token with the most grants, and an argument for each of 10,000 nodes. */
  private static final int MAX_ADMIN_BYTES = 256 << 10;

  /** A string of one character has 4 bytes in a JSON array, and 48 once it is parsed. */
  private static final int ADMIN_HEAP_FACTOR = 14;

  /** By default a node has several loops only if each gets at least this budget. */
  private static final int FULL_RESULT_BUDGET_BYTES = 12 << 20;

  private static final int MIN_RESULT_LIMIT_BYTES = 8 << 20;
  private static final int MAX_RESULT_BYTES = Limits.MAX_FRAME_BYTES - 1024;
  private static final int MINIMUM_SHARE_BYTES = REQUEST_BYTES + SMALL_FRAME_BYTES;

  final Budget budget;
  private final Budget loopBudget;
  private final NodeLoop loop;
  private final ClientOutput output;
  private final AdminService admin;
  private final Access access;
  private final @Nullable RequestServices services;
  private final ObjectLinkedOpenHashSet<ClientRequest> requests = new ObjectLinkedOpenHashSet<>(2);
  private int streamCount;
  private boolean isLastCommandUnavailable;
  private @Nullable Waiter waiter;

  private record Waiter(Set<ClientRequest> remainingRequests, Runnable callback) {}

  /** A gateway without services belongs to no cluster, and serves only ADMIN. */
  public ConnectionRequests(
      NodeLoop loop,
      AdminService admin,
      Budget loopBudget,
      @Nullable RequestServices services,
      ClientOutput output,
      Access access) {
    this.loopBudget = loopBudget;
    budget = loopBudget.createChild(MINIMUM_SHARE_BYTES);
    this.access = access;
    this.loop = loop;
    this.output = output;
    this.admin = admin;
    this.services = services;
  }

  public void onRequest(int frameType, ByteBuf body) {
    ClientRequest request = new ClientRequest(this, Wire.readVarint(body), loop.getNanos());
    requests.add(request);
    request.chargeBytes(REQUEST_BYTES);
    try {
      if (requests.size() > Limits.MAX_REQUESTS_PER_CONNECTION
          || streamCount > MAX_STREAMS_IN_REQUESTS) {
        String message = "the connection has too many unanswered requests";
        request.fail(ErrorDetail.of(ErrorCode.OVERLOADED, message));
      } else if (!budget.canAdmit(estimateBytes(frameType, body))) {
        request.fail(ClientRequest.MEMORY_EXHAUSTED);
      } else if (frameType == FrameType.ADMIN) {
        executeAdmin(request, body);
      } else {
        execute(request, frameType, body, requireServices());
      }
    } catch (InvalidRequestException e) {
      request.fail(e.getError());
    }
    streamCount += request.getWeight();
    if (isWaitingShareExceeded() && requests.contains(request)) {
      failIfWaiting(request, request.findLeaderlessPartition());
    }
  }

  public void onTick(long nowNanos) {
    if (requests.isEmpty()) {
      return;
    }
    List<ClientRequest> current = List.copyOf(requests);
    // A partition with a leader holds requests too, while a transaction is in doubt.
    boolean isBlocked =
        current.size() >= Limits.MAX_REQUESTS_PER_CONNECTION
            && current.stream()
                .allMatch(request -> nowNanos - request.getProgressNanos() > BLOCKED_TIMEOUT_NANOS);
    for (int i = 0; i < current.size(); i++) {
      ClientRequest request = current.get(i);
      if ((isBlocked && i >= MAX_WAITING_REQUESTS)
          || nowNanos - request.getProgressNanos() > TIMEOUT_NANOS) {
        failIfWaiting(request, request.findUnansweredPartition());
      }
    }
  }

  /** Returns whether further waiting requests could keep out those for other partitions. */
  private boolean isWaitingShareExceeded() {
    return requests.size() > MAX_WAITING_REQUESTS
        || (requests.size() > 1
            && (streamCount > Limits.MAX_STAT_STREAMS
                || loopBudget.getFreeBytes() < loopBudget.getLimitBytes() / 2));
  }

  /** Does nothing if {@code partitionId} is negative. */
  private static void failIfWaiting(ClientRequest request, int partitionId) {
    if (partitionId >= 0) {
      String message =
          "partition " + partitionId + " has no leader, or a transaction on the stream is in doubt";
      request.fail(new ErrorDetail(ErrorCode.UNAVAILABLE, message, "", "", partitionId));
    }
  }

  /** Commands such as status work on a node that is cut off, so only a failure counts. */
  public boolean isLastCommandUnavailable() {
    return isLastCommandUnavailable;
  }

  public void close() {
    List.copyOf(requests).forEach(ClientRequest::cancel);
  }

  RequestServices getServices() {
    return requireNonNull(services);
  }

  void remove(ClientRequest request) {
    requests.remove(request);
    streamCount -= request.getWeight();
    if (waiter != null
        && waiter.remainingRequests.remove(request)
        && waiter.remainingRequests.isEmpty()) {
      // The request's response may not be written yet.
      loop.execute(waiter.callback);
      waiter = null;
    }
  }

  /** Runs {@code callback} once every request so far has ended. Called at most once. */
  public void whenCurrentRequestsEnd(Runnable callback) {
    if (requests.isEmpty()) {
      callback.run();
    } else {
      waiter = new Waiter(new HashSet<>(requests), callback);
    }
  }

  void sendResponse(long requestId, boolean isError, Consumer<ByteBuf> writer) {
    ByteBuf body = loop.getAllocator().buffer();
    writer.accept(body.writeBoolean(isError));
    if (body.readableBytes() > Math.max(SMALL_FRAME_BYTES, output.getAvailableBudgetBytes(0))) {
      ClientRequest.MEMORY_EXHAUSTED.write(body.clear().writeBoolean(true));
    }
    ByteBuf frame = output.beginFrame(FrameType.RESPONSE);
    Wire.writeVarint(frame, requestId);
    Wire.reserveBytes(frame, body.readableBytes()).writeBytes(body);
    body.release();
    output.endFrame();
  }

  /** Returns the size of the largest result that this node's heap can collect. */
  long getMaxResultBytes() {
    return computeMaxResultBytes(loopBudget.getLimitBytes());
  }

  static long computeMaxResultBytes(long loopBudgetBytes) {
    return loopBudgetBytes >= FULL_RESULT_BUDGET_BYTES
        ? MAX_RESULT_BYTES
        : Math.max(2 * loopBudgetBytes, MIN_RESULT_LIMIT_BYTES);
  }

  /** Returns whether a request that holds {@code requestBytes} must stop collecting results. */
  boolean isHardLimitExceeded(long requestBytes) {
    long othersExcessBytes = -loopBudget.getFreeBytes() - requestBytes;
    return requestBytes > MINIMUM_SHARE_BYTES
        && othersExcessBytes > Math.min(loopBudget.getLimitBytes(), Limits.MAX_FRAME_BYTES);
  }

  /** The memory of a listing does not depend on the size of its request. */
  private static int estimateBytes(int frameType, ByteBuf body) {
    return frameType == FrameType.LIST_STREAMS ? Limits.MAX_FRAME_BYTES : body.readableBytes();
  }

  private RequestServices requireServices() throws InvalidRequestException {
    if (services == null) {
      throw new InvalidRequestException(NOT_INITIALIZED);
    }
    return services;
  }

  private void execute(ClientRequest request, int frameType, ByteBuf body, RequestServices services)
      throws InvalidRequestException {

    switch (frameType) {
      case FrameType.STAT -> new StatRequest(request, services, body, access).start();
      case FrameType.BACKUP -> BackupRelay.relayRequest(request, services, body, access);
      case FrameType.LIST_STREAMS -> new ListRequest(request, services, body, access).start();
      case FrameType.EXPLAIN -> {
        StreamName name = readStreamName(request, body, Right.READ);
        readTaggedFields(body, Set.of());
        services.explains().explain(request, name);
      }
      case FrameType.DELETE -> {
        StreamName name = readStreamName(request, body, Right.MANAGE);
        long seenTimestamp = Wire.readLong(body);
        ByteBuf listedOffset =
            readTaggedFields(body, Set.of(FieldTag.DELETE_LISTED_OFFSET))
                .findValue(FieldTag.DELETE_LISTED_OFFSET);
        deleteStream(
            request,
            name,
            seenTimestamp,
            listedOffset == null ? Long.MAX_VALUE : Wire.readVarint(listedOffset));
      }
      case FrameType.TRIM -> {
        StreamName name = readStreamName(request, body, Right.MANAGE);
        long offset = Wire.readVarint(body);
        long seenTimestamp = Wire.readLong(body);
        readTaggedFields(body, Set.of());
        if (offset < 0) {
          throw new InvalidRequestException("the offset to trim to is negative: " + offset);
        }
        InvalidRequestException.throwIfRefusingWrites(services.context().cluster());
        request.sendPartitionRequest(
            services.getPartition(name),
            Trim.TYPE,
            () -> new Trim(name, offset, access.getTokenVersion(), seenTimestamp),
            result -> relayState(request, name, result));
      }
      default -> throw new MalformedFrameException("unknown frame type " + frameType);
    }
  }

  private StreamName readStreamName(ClientRequest request, ByteBuf body, Right right)
      throws InvalidRequestException {
    StreamName name = getServices().readStreamName(body, access, right);
    request.chargeBytes(name.getBytes().length);
    return name;
  }

  /**
   * The gateway checks that the stream exists. If the leader checked, a delayed copy of a refused
   * DELETE could delete a stream that was created after the refusal.
   */
  private void deleteStream(
      ClientRequest request, StreamName name, long seenTimestamp, long listedOffset)
      throws InvalidRequestException {
    InvalidRequestException.throwIfRefusingWrites(getServices().context().cluster());
    int partitionId = getServices().getPartition(name);
    boolean isListed = listedOffset < Long.MAX_VALUE;
    boolean usesListedMessages =
        isListed && getServices().context().cluster().getFormatLevel() >= FormatLevel.RELEASE_0_3_1;
    request.sendPartitionRequest(
        partitionId,
        usesListedMessages ? StreamMessages.STAT_OFFSETS : StreamMessages.STAT,
        () -> name,
        stat -> {
          if (stat.state().isUnused() || stat.state().startOffset() >= listedOffset) {
            request.fail(ErrorDetail.ofNotFound(name.toString()));
            return;
          }
          Supplier<Delete> delete = () -> new Delete(name, access.getTokenVersion(), seenTimestamp);
          Consumer<StreamState> handler =
              result -> relayState(request, name, isListed ? omitValues(result) : result);
          if (usesListedMessages) {
            request.sendPartitionRequest(
                partitionId,
                DeleteListed.TYPE,
                () -> new DeleteListed(delete.get(), listedOffset),
                handler);
          } else {
            request.sendPartitionRequest(partitionId, Delete.TYPE, delete, handler);
          }
        });
  }

  /** The right to trim or delete does not include reading the stream's cursors and metadata. */
  private void relayState(ClientRequest request, StreamName name, StreamState state) {
    StreamState visible = access.permits(Right.READ, name.getBytes()) ? state : omitValues(state);
    request.succeed(visible::write);
  }

  private static StreamState omitValues(StreamState state) {
    return state.withValues(Map.of(), StreamMetadata.EMPTY);
  }

  private void failCommand(ClientRequest request, ErrorDetail error) {
    isLastCommandUnavailable = error.code() == ErrorCode.UNAVAILABLE;
    request.fail(error);
  }

  private void executeAdmin(ClientRequest request, ByteBuf body) throws InvalidRequestException {
    InvalidRequestException.checkLimit(
        "the command's size in bytes", body.readableBytes(), MAX_ADMIN_BYTES);
    request.chargeBytes((long) ADMIN_HEAP_FACTOR * body.readableBytes());
    String command = Wire.readString(body);
    String argumentsJson = Wire.readString(body);
    readTaggedFields(body, Set.of());
    ErrorDetail refusal = access.checkCommand(command);
    if (refusal != null) {
      failCommand(request, refusal);
      return;
    }
    admin.execute(
        command,
        argumentsJson,
        new AdminService.Reply() {
          @Override
          public Access getAccess() {
            return access;
          }

          @Override
          public void succeed(String resultJson) {
            loop.execute(
                () -> {
                  isLastCommandUnavailable = false;
                  request.answerCommand(resultJson, /* mustRepeat= */ false);
                });
          }

          @Override
          public void requestRepeat(String newArgumentsJson) {
            loop.execute(() -> request.answerCommand(newArgumentsJson, /* mustRepeat= */ true));
          }

          @Override
          public void fail(ErrorCode code, String message) {
            loop.execute(() -> failCommand(request, ErrorDetail.of(code, message)));
          }
        });
  }
}
