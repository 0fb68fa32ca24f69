package io.tandemlog.server.leader;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.Lane;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.partition.Stream;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.PartitionKeys;
import io.tandemlog.server.stream.StreamName;
import io.tandemlog.server.transaction.EntryWriter;
import java.util.function.Consumer;

/** Serves a leader's linearizable requests on single streams: stat, snapshot, trim and delete. */
final class StreamRequests {
  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final EntryWriter entries;
  private final StreamBarriers barriers;

  StreamRequests(
      LoopContext context,
      Replica replica,
      PartitionState state,
      EntryWriter entries,
      StreamBarriers barriers) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.entries = entries;
    this.barriers = barriers;
  }

  void onStat(Responder responder, ByteBuf body) {
    readLinearizably(
        responder,
        StreamName.read(body),
        stream -> {
          StreamState current = stream.getState();
          sendState(
              responder, current, output -> current.write(output.writeLong(state.getClock())));
        });
  }

  /** Serves the second phase of a snapshot. The first has confirmed leadership and waited once. */
  void onStatAt(Responder responder, ByteBuf body) {
    StreamName name = StreamName.read(body);
    long timestamp = body.readLong();
    long knownNextOffset = Wire.readVarint(body);
    Runnable awaitEarlierProposals =
        () ->
            barriers.awaitTimestamp(
                name,
                timestamp,
                stream -> sendStateAt(responder, stream, timestamp, knownNextOffset));
    if (state.getClock() >= timestamp) {
      awaitEarlierProposals.run();
    } else {
      entries.advanceClock(timestamp);
      entries.whenApplied(awaitEarlierProposals);
    }
  }

  void onTrim(Responder responder, ByteBuf body) {
    StreamName name = StreamName.read(body);
    long offset = Wire.readVarint(body);
    readLinearizably(
        responder,
        name,
        stream -> {
          if (offset > stream.getNextOffset()) {
            responder.sendError(
                ErrorCode.INVALID_REQUEST,
                String.format(
                    "cannot trim stream \"%s\" to offset %d: its next offset is %d",
                    name, offset, stream.getNextOffset()));
            return;
          }
          entries.append(new Operation.Trim(name, offset));
          entries.whenApplied(
              () -> barriers.whenLoaded(name, trimmed -> sendState(responder, trimmed)));
        });
  }

  void onDelete(Responder responder, ByteBuf body) {
    StreamName name = StreamName.read(body);
    entries.append(new Operation.Delete(name));
    entries.whenApplied(() -> barriers.awaitPending(name, stream -> sendState(responder, stream)));
  }

  private void readLinearizably(Responder responder, StreamName name, Consumer<Stream> reader) {
    if (barriers.isFull()) {
      responder.sendError(ErrorCode.OVERLOADED, "too many reads wait for transactions in doubt");
    } else {
      replica.confirmLeadership(() -> barriers.awaitPending(name, reader));
    }
  }

  /** Records below {@code knownNextOffset} are at or below {@code timestamp}; later ones may be. */
  private void sendStateAt(
      Responder responder, Stream stream, long timestamp, long knownNextOffset) {
    StreamState current = stream.getState();
    IndexChunk recent = state.findRecent(stream, knownNextOffset, current.nextOffset());
    long endOffset = findEndOffset(recent, timestamp);
    if (endOffset > recent.getFirstOffset() || recent.getFirstOffset() <= knownNextOffset) {
      sendState(responder, truncateState(current, endOffset));
      return;
    }
    context.counters().increment("read.snapshot_end_from_store");
    context
        .loop()
        .runBlocking(
            NodeLoop.WorkClass.READ,
            () -> Math.min(endOffset, findStoredEndOffset(stream, knownNextOffset, timestamp)),
            storedEndOffset -> sendState(responder, truncateState(current, storedEndOffset)));
  }

  private long findStoredEndOffset(StreamName name, long fromOffset, long timestamp) {
    long[] endOffset = {fromOffset};
    PartitionKeys.scanChunks(
        context.store(),
        state.getPartitionId(),
        name,
        fromOffset,
        chunk -> {
          endOffset[0] = findEndOffset(chunk, timestamp);
          return endOffset[0] == chunk.getEndOffset();
        });
    return endOffset[0];
  }

  private static long findEndOffset(IndexChunk chunk, long timestamp) {
    long offset = chunk.getFirstOffset();
    while (offset < chunk.getEndOffset() && chunk.getTimestamp(offset) <= timestamp) {
      offset++;
    }
    return offset;
  }

  private static StreamState truncateState(StreamState current, long endOffset) {
    long nextOffset = Math.max(current.firstOffset(), endOffset);
    return new StreamState(
        current.firstOffset(), nextOffset, current.isDeleted(), current.cursors());
  }

  private static void sendState(Responder responder, Stream stream) {
    sendState(responder, stream.getState());
  }

  private static void sendState(Responder responder, StreamState state) {
    sendState(responder, state, state::write);
  }

  private static void sendState(Responder responder, StreamState state, Consumer<ByteBuf> writer) {
    if (state.cursors().isEmpty()) {
      responder.sendResult(Lane.DELIVERY, writer);
    } else {
      responder.sendLargeResult(Lane.DELIVERY, writer);
    }
  }
}
