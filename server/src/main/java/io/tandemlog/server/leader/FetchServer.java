package io.tandemlog.server.leader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.Lane;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.Messenger;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.core.ReplayThrottle;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.partition.Stream;
import io.tandemlog.server.partition.StreamCache;
import io.tandemlog.server.stream.ChunkReader;
import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.PartitionKeys;
import io.tandemlog.server.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Serves one loop's catch-up reads. Published records never change, so any replica may answer.
 *
 * <p>A result holds at most the requested bytes of records. It ends with the timestamp and length
 * of the record that did not fit, so that the gateway can budget for it.
 *
 * <p>Recent records are copied from the log's memory at once. Older ones are read by a bounded
 * number of jobs, in order of arrival; each gateway bounds the requests that it has outstanding.
 */
public final class FetchServer {
  private static final int MAX_JOB_COUNT = 32;

  /** A job's reads are serial, so it takes no further fetch once it has this many records. */
  private static final int TARGET_JOB_RECORDS = 16;

  private static final int MAX_JOB_BYTES = 256 << 10;

  /** The estimated heap memory of a fetch that waits for a job. */
  private static final int QUEUED_FETCH_BYTES = 512;

  private static final long MAX_JOB_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LoopContext context;
  private final long budgetBytes;
  private final ReplayThrottle throttle;
  private final DamageListener damageListener;
  private final ArrayDeque<Fetch> diskFetches = new ArrayDeque<>();
  private int jobCount;

  /** The most that the results of the running jobs can hold. */
  private long jobBytes;

  private boolean isStartScheduled;

  /** Learns of records that this node's log has damaged or lost. */
  public interface DamageListener {
    void onDamagedRecord(int partitionId, StreamName name, long offset);
  }

  private static final class Fetch {
    final Responder responder;
    final StreamName name;
    final long offset;
    final int maxRecords;
    int maxBytes;

    /** Whether {@code maxBytes} is below the request, for lack of memory. */
    boolean isReduced;

    StreamState state = new StreamState(0, 0, false, Map.of());
    IndexChunk recent = new IndexChunk(0, 0);

    // A worker fills these.
    ByteBuf records = Unpooled.EMPTY_BUFFER;
    long nextOffset;
    int recordBytes;
    boolean isFull;
    boolean isDamaged;

    Fetch(Responder responder, ByteBuf request) {
      this.responder = responder;
      name = StreamName.read(request);
      offset = Wire.readVarint(request);
      maxRecords = Wire.readVarintAsInt(request);
      maxBytes = Wire.readVarintAsInt(request);
      nextOffset = offset;
    }

    long getEndOffset() {
      return Math.min(state.nextOffset(), offset + maxRecords);
    }

    void writeHeader(ByteBuf output) {
      Wire.writeVarint(output, state.firstOffset());
      Wire.writeVarint(output, state.nextOffset());
      output.writeBoolean(state.isDeleted());
    }
  }

  public FetchServer(LoopContext context, long budgetBytes, DamageListener damageListener) {
    this.budgetBytes = budgetBytes;
    throttle = new ReplayThrottle(context);
    this.context = context;
    this.damageListener = damageListener;
  }

  public void onFetch(PartitionState partition, Responder responder, ByteBuf body) {
    Fetch fetch = new Fetch(responder, body);
    StreamCache streams = partition.getStreams();
    Stream stream = streams.pin(fetch.name);
    streams.whenLoaded(
        stream,
        () -> {
          serve(fetch, partition, stream);
          streams.unpin(stream);
        });
  }

  private void serve(Fetch fetch, PartitionState partition, Stream stream) {
    fetch.state = stream.getState();
    if (fetch.offset < stream.getFirstOffset()) {
      fetch.responder.sendResult(Lane.DELIVERY, fetch::writeHeader);
    } else if (fetch.offset >= stream.getNextOffset()) {
      fetch.responder.sendError(ErrorCode.UNAVAILABLE, "this replica has not applied that offset");
    } else if (!fetch.responder.refuseIfCongested(Lane.BULK)) {
      int roomBytes = getRoomBytes(fetch, Lane.BULK);
      if (roomBytes == 0 || diskFetches.size() > budgetBytes / QUEUED_FETCH_BYTES) {
        refuseForMemory(fetch);
        return;
      }
      fetch.isReduced = roomBytes < fetch.maxBytes;
      fetch.maxBytes = Math.min(fetch.maxBytes, roomBytes);
      fetch.recent = partition.findRecent(stream, fetch.offset, fetch.getEndOffset());
      if (fetch.recent.getFirstOffset() > fetch.offset || !sendCached(fetch)) {
        diskFetches.add(fetch);
        scheduleJobs();
      }
    }
  }

  private int getRoomBytes(Fetch fetch, Lane lane) {
    return context.messenger().getRoomBytes(fetch.responder.nodeId(), lane, budgetBytes);
  }

  private void refuseForMemory(Fetch fetch) {
    context.counters().increment("follow.fetch_over_budget");
    fetch.responder.sendError(
        ErrorCode.OVERLOADED, "too many records are on their way to gateways");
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
            && bytes <= getRoomBytes(fetch, Lane.DELIVERY);
    ByteBuf output = fetch.responder.beginResult(joinsLiveRecords ? Lane.DELIVERY : Lane.BULK);
    fetch.writeHeader(Wire.reserveBytes(output, bytes));
    for (long offset = fetch.offset; offset < endOffset; offset++) {
      writeRecordHeader(output, chunk, offset);
      if (!context.log().readCached(chunk.getPosition(offset), chunk.getLength(offset), output)) {
        messenger.cancel();
        return false;
      }
    }
    if (endOffset < chunk.getEndOffset()) {
      writeRecordHeader(output, chunk, endOffset);
    }
    messenger.end();
    return true;
  }

  private static void writeRecordHeader(ByteBuf output, IndexChunk chunk, long offset) {
    Wire.writeVarint(output.writeLong(chunk.getTimestamp(offset)), chunk.getLength(offset));
  }

  private void scheduleJobs() {
    if (!isStartScheduled) {
      isStartScheduled = true;
      context.loop().deferWork(this::startJobs);
    }
  }

  private void startJobs() {
    isStartScheduled = false;
    int maxJobCount = throttle.shouldYield() ? 1 : MAX_JOB_COUNT;
    long startNanos = context.loop().getNanos();
    while (jobCount < maxJobCount && jobBytes < budgetBytes && !diskFetches.isEmpty()) {
      List<Fetch> batch = new ArrayList<>();
      long recordCount = 0;
      int bytes = 0;
      while (bytes < MAX_JOB_BYTES && recordCount < TARGET_JOB_RECORDS && !diskFetches.isEmpty()) {
        Fetch fetch = diskFetches.remove();
        batch.add(fetch);
        recordCount += fetch.getEndOffset() - fetch.offset;
        bytes += fetch.maxBytes;
      }
      jobBytes += bytes;
      jobCount++;
      context
          .loop()
          .runBlocking(
              NodeLoop.WorkClass.READ, () -> readAll(batch), done -> finishJob(done, startNanos));
    }
  }

  private List<Fetch> readAll(List<Fetch> batch) {
    for (Fetch fetch : batch) {
      // A pooled buffer would leave a cache and a chunk of direct memory with each reader thread.
      fetch.records = Unpooled.buffer(Math.min(fetch.maxBytes / 8, 16 << 10));
      if (fetch.offset < fetch.recent.getFirstOffset()) {
        int partitionId = fetch.responder.partitionId();
        PartitionKeys.scanChunks(
            context.store(),
            partitionId,
            fetch.name,
            fetch.offset,
            chunk -> readChunk(fetch, chunk));
      }
      readChunk(fetch, fetch.recent);
    }
    return batch;
  }

  /** Reads the chunk's records from the fetch's next offset on. Returns whether more are needed. */
  private boolean readChunk(Fetch fetch, IndexChunk chunk) {
    ByteBuf records = fetch.records;
    ChunkReader reader =
        new ChunkReader(context.log(), chunk, fetch.getEndOffset(), fetch.maxBytes);
    for (; fetch.nextOffset < fetch.getEndOffset(); fetch.nextOffset++) {
      long offset = fetch.nextOffset;
      if (offset >= chunk.getEndOffset()) {
        return true;
      }
      if (offset < chunk.getFirstOffset() || fetch.isFull) {
        return false;
      }
      int startIndex = records.writerIndex();
      int length = chunk.getLength(offset);
      writeRecordHeader(records, chunk, offset);
      fetch.isFull = fetch.recordBytes + length > fetch.maxBytes;
      if (fetch.isFull) {
        return false;
      }
      Wire.reserveBytes(records, length);
      if (!reader.readRecord(offset, records)) {
        fetch.isDamaged = true;
        records.writerIndex(startIndex);
        return false;
      }
      fetch.recordBytes += length;
    }
    return false;
  }

  private void finishJob(List<Fetch> batch, long startNanos) {
    for (Fetch fetch : batch) {
      jobBytes -= fetch.maxBytes;
      context.counters().increment("follow.fetch_from_disk");
      if (fetch.isDamaged) {
        damageListener.onDamagedRecord(fetch.responder.partitionId(), fetch.name, fetch.nextOffset);
      }
      if (fetch.recordBytes > getRoomBytes(fetch, Lane.BULK)
          || (fetch.isReduced && fetch.recordBytes == 0)) {
        refuseForMemory(fetch);
      } else if (fetch.records.isReadable()) {
        fetch.responder.sendLargeResult(
            Lane.BULK,
            output -> {
              fetch.writeHeader(output);
              Wire.reserveBytes(output, fetch.records.readableBytes()).writeBytes(fetch.records);
            });
      } else {
        fetch.responder.sendError(ErrorCode.UNAVAILABLE, "the record is being moved or repaired");
      }
      fetch.records.release();
    }
    if (throttle.shouldYield()) {
      context.counters().increment("follow.fetch_throttled");
      long jobNanos = context.loop().getNanos() - startNanos;
      context.loop().schedule(Math.min(jobNanos, MAX_JOB_PAUSE_NANOS), this::releaseJob);
    } else {
      releaseJob();
    }
  }

  private void releaseJob() {
    jobCount--;
    scheduleJobs();
  }
}
