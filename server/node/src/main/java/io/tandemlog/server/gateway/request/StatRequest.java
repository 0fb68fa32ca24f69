package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.PastState;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the states of one stream linearizably, or of several as one snapshot.
 *
 * <p>A snapshot needs two phases. The first waits for each stream's unpublished transactions and
 * gets the timestamp of its partition's newest change. The second has every partition pass the
 * highest of those, and wait for the proposals at or below it. With either wait alone a read can
 * see half a transaction. A partition that has no disk space to log that timestamp confirms its
 * leader in a third phase. A client with many streams runs the first two phases itself, as separate
 * requests for each page.
 */
final class StatRequest {

  /** Bounds the heap that one request takes at its gateway and at the leaders. */
  private static final int MAX_OUTSTANDING_STREAMS = 4096;

  /** The first phase holds only names, so a client's whole page takes one round trip. */
  private static final int MAX_FIRST_PHASE_STREAMS = 10_000;

  /** The most streams in one request of the first phase. */
  private static final int MAX_BATCH_SIZE = 128;

  private static final Set<Integer> KNOWN_TAGS =
      Set.of(FieldTag.SNAPSHOT_TIMESTAMP, FieldTag.STAT_TIMES);

  private final ClientRequest request;
  private final RequestServices services;
  private final boolean isRead;
  private final Phases phases;
  private final EncodedNames names;
  private final byte[][] encodedStates;
  private final HistoryBranch[] branches;

  /** The timestamps whose offsets a read needs. */
  private final long[] times;

  /** By stream and then by time. */
  private final long[] timeOffsets;

  /** The streams of a partition share one instance. */
  private final ObjectOpenHashSet<HistoryBranch> distinctBranches = new ObjectOpenHashSet<>(2);

  /** By partition, its timeline in the first phase. */
  private final Int2LongOpenHashMap timelineIds = new Int2LongOpenHashMap();

  private TermConfirmation confirmation = new TermConfirmation();
  private int nextIndex;
  private long timestamp;
  private long resultBytes;
  private int remainingCount;

  /** Whether a leader no longer has a stream's state at {@code timestamp}. */
  private boolean isTimestampTooOld;

  private enum Phases {
    /** One request, whose state is the result. */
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
    TaggedFields fields = InvalidRequestException.readTaggedFields(body, KNOWN_TAGS);
    ByteBuf timesField = fields.findValue(FieldTag.STAT_TIMES);
    times = timesField == null ? new long[0] : Wire.readVarints(timesField);
    if (times.length > (isRead ? Limits.MAX_STAT_TIMES : 0)
        || Arrays.stream(times).anyMatch(time -> time < 0)) {
      throw new InvalidRequestException(
          "times must be at most %d timestamps from 0 to 2^63-1, and need is_read"
              .formatted(Limits.MAX_STAT_TIMES));
    }
    timeOffsets = new long[count * times.length];
    ByteBuf timestampField = fields.findValue(FieldTag.SNAPSHOT_TIMESTAMP);
    if (timestampField == null) {
      phases = isRead || count > 1 ? Phases.BOTH : Phases.LINEARIZABLE;
    } else if (isRead) {
      throw new InvalidRequestException("a STAT for a read cannot have a snapshot timestamp");
    } else {
      timestamp = Wire.readLong(timestampField);
      phases = timestamp == 0 ? Phases.FIRST_ONLY : Phases.SECOND_ONLY;
    }
    encodedStates = new byte[count][];
    branches = new HistoryBranch[isRead ? count : 0];
    timelineIds.defaultReturnValue(StatAt.ANY_TIMELINE);
    request.setWeight(count);
    request.chargeBytes(names.getHeldBytes() + (long) Long.BYTES * timeOffsets.length);
  }

  void start() {
    if (encodedStates.length == 0) {
      sendTimestamp(0);
    } else if (phases == Phases.LINEARIZABLE) {
      sendStat();
    } else if (phases != Phases.SECOND_ONLY) {
      timelineIds.clear();
      continueFirstPhase(0);
    } else if (services.isKnownTimestamp(timestamp)) {
      startSecondPhase();
    } else {
      restartSnapshot();
    }
  }

  private void sendStat() {
    StreamName name = names.getName(0);
    remainingCount = 1;
    request.sendPartitionRequest(
        services.getPartition(name),
        StreamMessages.STAT,
        () -> name,
        result -> {
          timestamp = result.clockMicros();
          collectState(0, result.state(), this::sendResult);
        });
  }

  /** Runs the first phase for the next streams from {@code startIndex}, in batches by partition. */
  private void continueFirstPhase(int startIndex) {
    int indexLimit = Math.min(encodedStates.length, startIndex + MAX_FIRST_PHASE_STREAMS);
    Map<Integer, List<StreamName>> namesByPartition = new LinkedHashMap<>();
    int index = startIndex;
    for (int lastSize = 0; index < indexLimit && lastSize < MAX_OUTSTANDING_STREAMS; index++) {
      StreamName name = names.getName(index);
      List<StreamName> partitionNames =
          namesByPartition.computeIfAbsent(services.getPartition(name), _ -> new ArrayList<>());
      partitionNames.add(name);
      lastSize = partitionNames.size();
    }

    int endIndex = index;
    Runnable next =
        endIndex < encodedStates.length
            ? () -> continueFirstPhase(endIndex)
            : this::finishFirstPhase;
    remainingCount = endIndex - startIndex;
    namesByPartition.forEach(
        (partitionId, partitionNames) -> {
          for (int start = 0; start < partitionNames.size(); start += MAX_BATCH_SIZE) {
            int end = Math.min(partitionNames.size(), start + MAX_BATCH_SIZE);
            sendBatch(partitionId, partitionNames.subList(start, end), next);
          }
        });
  }

  private void sendBatch(int partitionId, List<StreamName> batch, Runnable next) {
    request.sendPartitionRequest(
        partitionId,
        StreamMessages.START_SNAPSHOT,
        () -> batch,
        result -> {
          // The first one counts, so that the second phase detects any later change.
          timelineIds.putIfAbsent(partitionId, result.timelineId());
          timestamp = Math.max(timestamp, result.timestamp());
          remainingCount -= batch.size();
          if (remainingCount == 0) {
            next.run();
          }
        });
  }

  private void finishFirstPhase() {
    if (phases == Phases.FIRST_ONLY) {
      sendTimestamp(Math.max(timestamp, RequestServices.MIN_TIMESTAMP));
    } else {
      startSecondPhase();
    }
  }

  private void startSecondPhase() {
    isTimestampTooOld = false;
    confirmation = new TermConfirmation();
    remainingCount = encodedStates.length;
    resultBytes =
        (long) HistoryBranch.ESTIMATED_BYTES * branches.length
            + (long) Long.BYTES * timeOffsets.length;
    nextIndex = 0;
    while (nextIndex < Math.min(encodedStates.length, MAX_OUTSTANDING_STREAMS)) {
      sendStatAt(nextIndex++);
    }
  }

  private void sendStatAt(int index) {
    StreamName name = names.getName(index);
    int partitionId = services.getPartition(name);
    request.sendPartitionRequest(
        partitionId,
        StatAt.TYPE,
        () -> new StatAt(name, timestamp, timelineIds.get(partitionId), times),
        result -> {
          isTimestampTooOld |= result.isEmpty();
          if (result.isPresent()) {
            confirmation.addTerm(partitionId, result.get().unconfirmedTerm());
            if (isRead) {
              branches[index] = distinctBranches.addOrGet(result.get().branch());
              System.arraycopy(
                  Arrays.copyOf(result.get().timeOffsets(), times.length),
                  0,
                  timeOffsets,
                  index * times.length,
                  times.length);
            }
          }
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
              "the size of the streams' cursors and metadata",
              resultBytes,
              request.getMaxResultBytes()));
    } else if (request.isHardLimitExceeded()) {
      request.fail(ClientRequest.MEMORY_EXHAUSTED);
    } else if (--remainingCount == 0) {
      next.run();
    } else if (nextIndex < encodedStates.length) {
      sendStatAt(nextIndex++);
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
          Arrays.stream(branches)
              .forEach(branch -> Wire.writeBytes(output, branch.encodeForClient()));
          Arrays.stream(timeOffsets).forEach(offset -> Wire.writeVarint(output, offset));
        });
  }
}
