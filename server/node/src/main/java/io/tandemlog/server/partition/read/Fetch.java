package io.tandemlog.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import java.util.Map;

/** A catch-up read of one stream: the request, and the stream's state when it was served. */
final class Fetch {
  final RequestResponder responder;
  final StreamName name;
  final long offset;
  final int maxRecords;

  /** Whether the follow's lag grows while it waits. Such a fetch is not throttled. */
  final boolean isUrgent;

  /** Whether {@code offset} comes from a read that a recent trim may have followed. */
  final boolean acceptsTrimmed;

  int maxBytes;

  /** Whether {@code maxBytes} is below the request, for lack of memory. */
  boolean isReduced;

  StreamState state = new StreamState(0, 0, false, Map.of());
  IndexChunk recent = new IndexChunk(0, 0);

  Fetch(RequestResponder responder, ByteBuf request) {
    this.responder = responder;
    name = StreamName.read(request);
    offset = Wire.readVarint(request);
    maxRecords = Wire.readVarintAsInt(request);
    maxBytes = Wire.readVarintAsInt(request);
    isUrgent = request.isReadable() && request.readBoolean();
    acceptsTrimmed = request.isReadable() && request.readBoolean();
  }

  long getEndOffset() {
    return Math.min(state.nextOffset(), offset + maxRecords);
  }

  void writeHeader(ByteBuf output) {
    Wire.writeVarint(output, state.firstOffset());
    Wire.writeVarint(output, state.nextOffset());
    output.writeBoolean(state.isDeleted());
  }

  static void writeRecordHeader(ByteBuf output, IndexChunk chunk, long offset) {
    Wire.writeVarint(output.writeLong(chunk.getTimestamp(offset)), chunk.getLength(offset));
  }
}
