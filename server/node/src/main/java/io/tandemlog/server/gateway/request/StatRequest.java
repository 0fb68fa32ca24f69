package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.StreamMessages.ConfirmSnapshot;
import io.tandemlog.server.messages.StreamMessages.PastState;
import io.tandemlog.server.messages.StreamMessages.Stat;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the states of several streams, each linearizably or all as one snapshot.
 *
 * <p>A snapshot needs two phases. The first waits for each stream's unpublished transactions and
 * reads its partition's clock. The second has every partition pass the highest of those clocks, and
 * wait for the proposals at or below it. With either wait alone a read can see half a transaction.
 * A partition that has no disk space to log that timestamp confirms its leader in a third phase.
 */
final class StatRequest {

  /** Bounds the heap that one request takes at its gateway and at the leaders. */
  private static final int MAX_OUTSTANDING_STREAMS = 4096;

  private final ClientRequest request;
  private final RequestServices services;
  private final boolean isSnapshot;
  private final EncodedNames names;
  private final byte[][] encodedStates;
  private final Map<Integer, Long> unconfirmedTermsByPartition = new TreeMap<>();
  private final HistoryBranch[] branches;

  /** The streams of a partition share one instance. */
  private final ObjectOpenHashSet<HistoryBranch> distinctBranches = new ObjectOpenHashSet<>(2);

  /** Sends the current phase's request for the stream with an index. */
  private IntConsumer phaseSender = _ -> {};

  private int nextIndex;
  private long timestamp;
  private long resultBytes;
  private int remainingCount;

  /** Whether a leader no longer has a stream's state at {@code timestamp}. */
  private boolean isTimestampTooOld;

  StatRequest(ClientRequest request, RequestServices services, ByteBuf body, Access access)
      throws InvalidRequestException {
    this.request = request;
    this.services = services;
    isSnapshot = Wire.readBoolean(body);
    int count = Wire.readLength(body);
    InvalidRequestException.checkLimit(
        "the request's stream count", count, Limits.MAX_STAT_STREAMS);
    names = new EncodedNames(body, count, access);
    request.setEndListener(names::release);
    InvalidRequestException.readTaggedFields(body, Set.of());
    encodedStates = new byte[count][];
    branches = new HistoryBranch[isSnapshot ? count : 0];
    request.setWeight(count);
    request.chargeBytes(names.getHeldBytes());
  }

  void start() {
    startPhase(this::sendStat);
    if (encodedStates.length == 0) {
      sendResult();
    }
  }

  private void sendStat(int index) {
    StreamName name = names.getName(index);
    int partitionId = services.getPartition(name);
    request.sendPartitionRequest(
        partitionId,
        Stat.TYPE,
        () -> new Stat(name, isSnapshot),
        result -> {
          if (isSnapshot) {
            branches[index] = distinctBranches.addOrGet(result.branch());
          }
          timestamp = Math.max(timestamp, result.clockMicros());
          collectState(
              index, result.state(), isSnapshot ? this::startSecondPhase : this::sendResult);
        });
  }

  private void startSecondPhase() {
    isTimestampTooOld = false;
    unconfirmedTermsByPartition.clear();
    startPhase(this::sendStatAt);
  }

  private void sendStatAt(int index) {
    StreamName name = names.getName(index);
    long knownNextOffset =
        StreamState.read(Unpooled.wrappedBuffer(encodedStates[index])).nextOffset();
    int partitionId = services.getPartition(name);
    request.sendPartitionRequest(
        partitionId,
        StatAt.TYPE,
        () -> new StatAt(name, timestamp, knownNextOffset, branches[index].timelineId()),
        result -> {
          isTimestampTooOld |= result.isEmpty();
          result
              .map(PastState::unconfirmedTerm)
              .filter(term -> term != 0)
              .ifPresent(term -> unconfirmedTermsByPartition.merge(partitionId, term, Math::min));
          collectState(index, result.map(PastState::state).orElse(null), this::confirmTerms);
        });
  }

  private void confirmTerms() {
    remainingCount = unconfirmedTermsByPartition.size();
    if (isTimestampTooOld || remainingCount == 0) {
      finishSnapshot();
      return;
    }
    unconfirmedTermsByPartition.forEach(
        (partitionId, term) ->
            request.sendPartitionRequest(
                partitionId,
                ConfirmSnapshot.TYPE,
                () -> new ConfirmSnapshot(timestamp, term),
                isConfirmed -> {
                  isTimestampTooOld |= !isConfirmed;
                  if (--remainingCount == 0) {
                    finishSnapshot();
                  }
                }));
  }

  private void finishSnapshot() {
    if (isTimestampTooOld) {
      start();
    } else {
      sendResult();
    }
  }

  private void startPhase(IntConsumer sender) {
    phaseSender = sender;
    remainingCount = encodedStates.length;
    resultBytes = (long) HistoryBranch.ESTIMATED_BYTES * branches.length;
    nextIndex = 0;
    while (nextIndex < Math.min(encodedStates.length, MAX_OUTSTANDING_STREAMS)) {
      sender.accept(nextIndex++);
    }
  }

  private void collectState(int index, @Nullable StreamState state, Runnable next) {
    ByteBuf encoded = Unpooled.buffer();
    if (state != null) {
      state.write(encoded);
    }
    request.chargeBytes(
        encoded.readableBytes() - (encodedStates[index] == null ? 0 : encodedStates[index].length));
    encodedStates[index] = ByteBufUtil.getBytes(encoded);
    resultBytes += encodedStates[index].length;
    if (resultBytes > request.getMaxResultBytes()) {
      request.fail(
          ErrorDetail.ofLimit(
              "the size of the streams' cursors", resultBytes, request.getMaxResultBytes()));
    } else if (request.isHardLimitExceeded()) {
      request.fail(ClientRequest.MEMORY_EXHAUSTED);
    } else if (--remainingCount == 0) {
      next.run();
    } else if (nextIndex < encodedStates.length) {
      phaseSender.accept(nextIndex++);
    }
  }

  private void sendResult() {
    request.succeed(
        output -> {
          Wire.writeVarint(output.writeLong(timestamp), encodedStates.length);
          Wire.reserveBytes(output, (int) resultBytes);
          Arrays.stream(encodedStates).forEach(output::writeBytes);
          Arrays.stream(branches)
              .forEach(branch -> Wire.writeBytes(output, branch.encodeForClient()));
        });
  }
}
