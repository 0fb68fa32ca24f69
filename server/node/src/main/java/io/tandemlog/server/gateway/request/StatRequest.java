package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** The first phase holds only names, so a client's whole page takes one round trip. */
  private static final int MAX_FIRST_PHASE_STREAMS = 10_000;

  /** The most streams in one request of the first phase. */
  private static final int MAX_BATCH_SIZE = 128;

  private final ClientRequest request;
  private final RequestServices services;
  private final Phases phases;
  private final EncodedNames names;
  private final int streamCount;
  private final StateCollector states;

  /** By partition, its timeline in the first phase. */
  private final Int2LongOpenHashMap timelineIds = new Int2LongOpenHashMap();

  private long timestamp;
  private int remainingCount;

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
    boolean isRead = Wire.readBoolean(body);
    int count = Wire.readLength(body);
    InvalidRequestException.checkLimit(
        "the request's stream count", count, Limits.MAX_STAT_STREAMS);
    names = new EncodedNames(body, count, services, access);
    request.setEndListener(names::release);
    TaggedFields fields = InvalidRequestException.readTaggedFields(body, StateQuery.KNOWN_TAGS);
    StateQuery query = StateQuery.parseFields(fields, isRead);
    ByteBuf timestampField = fields.findValue(FieldTag.SNAPSHOT_TIMESTAMP);
    if (timestampField == null) {
      phases = isRead || count > 1 ? Phases.BOTH : Phases.LINEARIZABLE;
    } else if (isRead) {
      throw new InvalidRequestException("a STAT for a read cannot have a snapshot timestamp");
    } else {
      timestamp = Wire.readLong(timestampField);
      phases = timestamp == 0 ? Phases.FIRST_ONLY : Phases.SECOND_ONLY;
    }
    streamCount = count;
    states = new StateCollector(request, services, query, count, names::getName);
    timelineIds.defaultReturnValue(StatAt.ANY_TIMELINE);
    request.setWeight(count);
    request.chargeBytes(names.getHeldBytes());
  }

  void start() {
    if (streamCount == 0) {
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
    request.sendPartitionRequest(
        services.getPartition(name),
        StreamMessages.STAT,
        () -> name,
        result -> {
          timestamp = result.clockMicros();
          if (states.trySetState(0, result.state())) {
            sendResult();
          }
        });
  }

  /** Runs the first phase for the next streams from {@code startIndex}, in batches by partition. */
  private void continueFirstPhase(int startIndex) {
    int indexLimit = Math.min(streamCount, startIndex + MAX_FIRST_PHASE_STREAMS);
    Map<Integer, List<StreamName>> namesByPartition = new LinkedHashMap<>();
    int index = startIndex;
    for (int lastSize = 0;
        index < indexLimit && lastSize < StateCollector.MAX_OUTSTANDING_STREAMS;
        index++) {
      StreamName name = names.getName(index);
      List<StreamName> partitionNames =
          namesByPartition.computeIfAbsent(services.getPartition(name), _ -> new ArrayList<>());
      partitionNames.add(name);
      lastSize = partitionNames.size();
    }

    int endIndex = index;
    Runnable next =
        endIndex < streamCount ? () -> continueFirstPhase(endIndex) : this::finishFirstPhase;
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
    TermConfirmation confirmation = new TermConfirmation();
    states.collectStates(
        timestamp,
        timelineIds::get,
        confirmation,
        () ->
            confirmation.confirmTerms(request, timestamp, this::sendResult, this::restartSnapshot),
        this::restartSnapshot);
  }

  private void restartSnapshot() {
    if (phases == Phases.SECOND_ONLY) {
      sendTimestamp(0);
    } else {
      start();
    }
  }

  private void sendTimestamp(long resultTimestamp) {
    request.succeed(output -> Wire.writeVarint(output.writeLong(resultTimestamp), 0));
  }

  private void sendResult() {
    request.succeed(output -> states.writeResult(output, timestamp));
  }
}
