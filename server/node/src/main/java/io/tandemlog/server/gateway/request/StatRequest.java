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
import io.tandemlog.server.messages.StreamMessages.PastState;
import io.tandemlog.server.messages.StreamMessages.Stat;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the states of one stream linearizably, or of several as one snapshot.
 *
 * <p>A snapshot needs two phases. The first waits for each stream's unpublished transactions and
 * reads its partition's clock. The second has every partition pass the highest of those clocks, and
 * wait for the proposals at or below it. With either wait alone a read can see half a transaction.
 * A partition that has no disk space to log that timestamp confirms its leader in a third phase. A
 * client with many streams runs the first two phases itself, as separate requests for each page.
 */
final class StatRequest {

  /** Bounds the heap that one request takes at its gateway and at the leaders. */
  private static final int MAX_OUTSTANDING_STREAMS = 4096;

  private final ClientRequest request;
  private final RequestServices services;
  private final boolean isRead;
  private final Phases phases;
  private final EncodedNames names;
  private final byte[][] encodedStates;
  private final HistoryBranch[] branches;

  /** The streams of a partition share one instance. */
  private final ObjectOpenHashSet<HistoryBranch> distinctBranches = new ObjectOpenHashSet<>(2);

  /** Sends the current phase's request for the stream with an index. */
  private IntConsumer phaseSender = _ -> {};

  private TermConfirmation confirmation = new TermConfirmation();
  private int nextIndex;
  private long timestamp;
  private long resultBytes;
  private int remainingCount;

  /** Whether a leader no longer has a stream's state at {@code timestamp}. */
  private boolean isTimestampTooOld;

  private enum Phases {
    /** The first phase, whose one state is the result. */
    LINEARIZABLE,
    BOTH,
    /** The first phase, whose timestamp is the result. */
    FIRST_ONLY,
    SECOND_ONLY
  }

  StatRequest(ClientRequest request, RequestServices services, ByteBuf body, Access access)
      throws InvalidRequestException {
    this.request = request;
    this.services = services;
    isRead = Wire.readBoolean(body);
    int count = Wire.readLength(body);
    InvalidRequestException.checkLimit(
        "the request's stream count", count, Limits.MAX_STAT_STREAMS);
    names = new EncodedNames(body, count, services, access);
    request.setEndListener(names::release);
    ByteBuf timestampField = ConnectionRequests.readSnapshotField(body);
    if (timestampField == null) {
      phases = isRead || count > 1 ? Phases.BOTH : Phases.LINEARIZABLE;
    } else if (isRead) {
      throw new InvalidRequestException("a STAT for a read cannot have a snapshot timestamp");
    } else {
      timestamp = Wire.readLong(timestampField);
      phases = timestamp == 0 ? Phases.FIRST_ONLY : Phases.SECOND_ONLY;
    }
    encodedStates = new byte[count][];
    branches = new HistoryBranch[phases == Phases.BOTH ? count : 0];
    request.setWeight(count);
    request.chargeBytes(names.getHeldBytes());
  }

  void start() {
    if (encodedStates.length == 0) {
      sendTimestamp(0);
    } else if (phases != Phases.SECOND_ONLY) {
      startPhase(this::sendStat);
    } else if (services.isKnownTimestamp(timestamp)) {
      startSecondPhase();
    } else {
      restartSnapshot();
    }
  }

  private void sendStat(int index) {
    StreamName name = names.getName(index);
    int partitionId = services.getPartition(name);
    request.sendPartitionRequest(
        partitionId,
        Stat.TYPE,
        () -> new Stat(name, phases != Phases.LINEARIZABLE),
        result -> {
          if (phases == Phases.BOTH) {
            branches[index] = distinctBranches.addOrGet(result.branch());
          }
          timestamp = Math.max(timestamp, result.clockMicros());
          collectState(index, result.state(), this::finishFirstPhase);
        });
  }

  private void finishFirstPhase() {
    switch (phases) {
      case LINEARIZABLE -> sendResult();
      case FIRST_ONLY -> sendTimestamp(Math.max(timestamp, RequestServices.MIN_TIMESTAMP));
      default -> startSecondPhase();
    }
  }

  private void startSecondPhase() {
    isTimestampTooOld = false;
    confirmation = new TermConfirmation();
    startPhase(this::sendStatAt);
  }

  private void sendStatAt(int index) {
    StreamName name = names.getName(index);
    long knownNextOffset =
        encodedStates[index] == null
            ? 0
            : StreamState.read(Unpooled.wrappedBuffer(encodedStates[index])).nextOffset();
    int partitionId = services.getPartition(name);
    request.sendPartitionRequest(
        partitionId,
        StatAt.TYPE,
        () ->
            new StatAt(
                name,
                timestamp,
                knownNextOffset,
                phases == Phases.BOTH ? branches[index].timelineId() : StatAt.ANY_TIMELINE),
        result -> {
          isTimestampTooOld |= result.isEmpty();
          result.ifPresent(past -> confirmation.addTerm(partitionId, past.unconfirmedTerm()));
          collectState(index, result.map(PastState::state).orElse(null), this::confirmTerms);
        });
  }

  private void confirmTerms() {
    if (isTimestampTooOld) {
      restartSnapshot();
    } else {
      confirmation.confirmTerms(request, timestamp, this::sendResult, this::restartSnapshot);
    }
  }

  private void restartSnapshot() {
    if (phases == Phases.SECOND_ONLY) {
      sendTimestamp(0);
    } else {
      start();
    }
  }

  private void startPhase(IntConsumer sender) {
    phaseSender = sender;
    remainingCount = encodedStates.length;
    resultBytes = isRead ? (long) HistoryBranch.ESTIMATED_BYTES * branches.length : 0;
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

  private void sendTimestamp(long resultTimestamp) {
    request.succeed(output -> Wire.writeVarint(output.writeLong(resultTimestamp), 0));
  }

  private void sendResult() {
    request.succeed(
        output -> {
          Wire.writeVarint(output.writeLong(timestamp), encodedStates.length);
          Wire.reserveBytes(output, (int) resultBytes);
          Arrays.stream(encodedStates).forEach(output::writeBytes);
          Arrays.stream(branches, 0, isRead ? branches.length : 0)
              .forEach(branch -> Wire.writeBytes(output, branch.encodeForClient()));
        });
  }
}
