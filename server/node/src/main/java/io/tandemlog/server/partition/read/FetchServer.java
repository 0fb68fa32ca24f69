package io.tandemlog.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.FetchRefusal;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one loop's catch-up reads. Published records never change, so any replica may answer.
 *
 * <p>A result holds at most the requested bytes of records. It ends with the timestamp and length
 * of the record that did not fit, so that the gateway can budget for it.
 *
 * <p>Recent records are copied from the log's memory at once. Older ones wait in a {@link
 * DiskFetchQueue}; each gateway bounds the requests that it has outstanding.
 */
public final class FetchServer {
  private final LoopContext context;
  private final long budgetBytes;
  private final DamageListener damageListener;
  private final RepairStatus repairStatus;
  private final DiskFetchQueue diskFetches;
  private final ArchiveFetchQueue archiveFetches;

  /** Knows the results of the attempts to repair a record. */
  public interface RepairStatus {
    /** Returns the {@link FetchRefusal} for a record that is unreadable here. */
    ErrorDetail getRefusal(int partitionId, StreamName name, long offset);
  }

  public FetchServer(
      LoopContext context,
      long budgetBytes,
      DamageListener damageListener,
      RepairStatus repairStatus,
      BiConsumer<Integer, RuntimeException> archiveFailureListener) {
    this.repairStatus = repairStatus;
    this.budgetBytes = budgetBytes;
    diskFetches = new DiskFetchQueue(context, budgetBytes, this::onDiskFetchFinished);
    archiveFetches =
        new ArchiveFetchQueue(context, budgetBytes, this::sendFromArchive, archiveFailureListener);
    this.context = context;
    this.damageListener = damageListener;
  }

  public void onFetch(
      PartitionState partition,
      @Nullable StreamHistory history,
      RequestResponder<FetchResult> responder,
      FetchRequest request) {
    Fetch fetch = new Fetch(responder, request);
    if (fetch.acceptsTrimmed && history != null) {
      history.recordRead();
    }
    StreamCache streams = partition.getStreams();
    Stream stream = streams.pin(fetch.name);
    streams.whenOffsetsLoaded(
        stream,
        () -> {
          fetch.state = stream.getStateWithoutCursors();
          fetch.epoch = stream.getHistoryVersion();
          fetch.timelineId = partition.getTimelines().id();
          if (isReadable(fetch, stream, history)) {
            serve(fetch, partition, stream);
          } else {
            sendTrimmed(fetch);
          }
          streams.unpin(stream);
        });
  }

  private static boolean isReadable(Fetch fetch, Stream stream, @Nullable StreamHistory history) {
    return fetch.offset >= stream.getFirstOffset()
        || (fetch.acceptsTrimmed
            && !stream.isDeleted()
            && history != null
            && history.isRecentlyTrimmed(stream, fetch.offset));
  }

  private void sendTrimmed(Fetch fetch) {
    fetch.writeHeader(fetch.responder.beginResult(Lane.DELIVERY));
    context.messenger().end();
  }

  private void serve(Fetch fetch, PartitionState partition, Stream stream) {
    if (fetch.offset >= stream.getNextOffset()) {
      fetch.responder.sendError(ErrorCode.UNAVAILABLE, "this replica has not applied that offset");
    } else if (!fetch.responder.refuseIfCongested(Lane.BULK)) {
      int availableBytes = getAvailableBytes(fetch, Lane.BULK);
      if (availableBytes == 0 || diskFetches.isFull()) {
        refuseForMemory(fetch);
        return;
      }
      fetch.isReduced = availableBytes < fetch.maxBytes;
      fetch.maxBytes = Math.min(fetch.maxBytes, availableBytes);
      fetch.recent = partition.findRecent(stream, fetch.offset, fetch.getEndOffset());
      if (fetch.recent.getFirstOffset() > fetch.offset || !sendCached(fetch)) {
        diskFetches.add(fetch);
      }
    }
  }

  private int getAvailableBytes(Fetch fetch, Lane lane) {
    return context.messenger().getAvailableBytes(fetch.responder.nodeId(), lane, budgetBytes);
  }

  private void refuseForMemory(Fetch fetch) {
    context.counters().increment("follow.fetch_over_budget");
    fetch.responder.sendError(
        ErrorCode.OVERLOADED, "the node's undelivered records exceed its delivery budget");
  }

  /** Returns whether it has answered. */
  private boolean sendCached(Fetch fetch) {
    IndexChunk chunk = fetch.recent;
    long endOffset = fetch.offset;
    int bytes = 0;
    while (endOffset < chunk.getEndOffset()
        && bytes + chunk.getLength(endOffset) <= fetch.maxBytes) {
      bytes += chunk.getLength(endOffset++);
    }
    if (bytes == 0 && fetch.isReduced) {
      refuseForMemory(fetch);
      return true;
    }
    // An answer that reaches the tail stays in order with the live records that come after it.
    // On the slower lane they would overtake it, and a follow of a busy stream would never go live.
    Messenger messenger = context.messenger();
    boolean joinsLiveRecords =
        endOffset == fetch.state.nextOffset()
            && !messenger.isCongested(fetch.responder.nodeId(), Lane.DELIVERY)
            && bytes <= getAvailableBytes(fetch, Lane.DELIVERY);
    ByteBuf output = fetch.responder.beginResult(joinsLiveRecords ? Lane.DELIVERY : Lane.BULK);
    fetch.writeHeader(Wire.reserveBytes(output, bytes));
    for (long offset = fetch.offset; offset < endOffset; offset++) {
      Fetch.writeRecordHeader(output, chunk, offset);
      if (!StoredRecord.readCached(
          context.log(), chunk.getPosition(offset), chunk.getLength(offset), output)) {
        messenger.cancel();
        return false;
      }
    }
    if (endOffset < chunk.getEndOffset()) {
      Fetch.writeRecordHeader(output, chunk, endOffset);
    }
    messenger.end();
    return true;
  }

  private void onDiskFetchFinished(DiskFetch result) {
    if (result.isArchived()) {
      archiveFetches.add(result);
    } else {
      sendFromDisk(result);
    }
  }

  private void sendFromArchive(DiskFetch result) {
    context.counters().increment("follow.fetch_from_archive");
    RecordLocation damaged = reportDamage(result);
    if (!trySendResult(result)) {
      // No replica has another copy of an archived record.
      result.request.responder.sendError(
          damaged != null ? FetchRefusal.IRREPARABLE : ArchiveFetchQueue.UNAVAILABLE);
    }
  }

  /** Returns the first damaged record, if there is one. */
  private @Nullable RecordLocation reportDamage(DiskFetch result) {
    Fetch fetch = result.request;
    RecordLocation damaged = result.findDamagedRecord();
    // A trimmed record needs no repair.
    if (damaged != null && damaged.offset() >= fetch.state.firstOffset()) {
      damageListener.onDamagedRecord(fetch.responder.partitionId(), fetch.name, damaged);
    }
    return damaged;
  }

  private void sendFromDisk(DiskFetch result) {
    Fetch fetch = result.request;
    context.counters().increment("follow.fetch_from_disk");
    RecordLocation damaged = reportDamage(result);
    if (!trySendResult(result)) {
      fetch.responder.sendError(
          damaged != null
              ? repairStatus.getRefusal(fetch.responder.partitionId(), fetch.name, fetch.offset)
              : ErrorDetail.of(ErrorCode.UNAVAILABLE, "the record is being moved or repaired"));
    }
  }

  /** Returns false, without an answer, if the first record is untrimmed and could not be read. */
  private boolean trySendResult(DiskFetch result) {
    Fetch fetch = result.request;
    int recordBytes = result.getPlannedBytes();
    if (recordBytes > getAvailableBytes(fetch, Lane.BULK)
        || (fetch.isReduced && recordBytes == 0)) {
      refuseForMemory(fetch);
    } else if (result.hasResult()) {
      if (!fetch.responder.refuseIfCongested(Lane.BULK)) {
        result.writeResult(fetch.responder.beginResult(Lane.BULK));
        context.messenger().end();
      }
    } else if (fetch.offset < fetch.state.firstOffset()) {
      sendTrimmed(fetch);
    } else {
      return false;
    }
    return true;
  }
}
