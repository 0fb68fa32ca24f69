package io.tandemlog.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import java.util.Map;

/** A catch-up read of one stream: the request, and the stream's state when it was served. */
final class Fetch {
  final RequestResponder<FetchResult> responder;
  final StreamName name;
  final long offset;
  final int maxRecords;
  final boolean isUrgent;
  final boolean acceptsTrimmed;
  final int checksum;

  int maxBytes;

  /** Whether {@code maxBytes} is below the request, for lack of memory. */
  boolean isReduced;

  StreamState state = new StreamState(0, 0, false, Map.of());
  int epoch;
  long timelineId;
  IndexChunk recent = new IndexChunk(0, 0);

  Fetch(RequestResponder<FetchResult> responder, FetchRequest request) {
    this.responder = responder;
    name = request.name();
    offset = request.offset();
    maxRecords = request.maxRecords();
    maxBytes = request.maxBytes();
    isUrgent = request.isUrgent();
    acceptsTrimmed = request.acceptsTrimmed();
    checksum = request.checksum();
  }

  long getEndOffset() {
    return Math.min(state.nextOffset(), offset + maxRecords);
  }

  void writeHeader(ByteBuf output) {
    FetchResult.writeHeader(
        output, state.firstOffset(), state.nextOffset(), state.isDeleted(), epoch, timelineId);
  }

  static void writeRecordHeader(ByteBuf output, IndexChunk chunk, long offset) {
    FetchResult.writeRecordHeader(output, chunk.getTimestamp(offset), chunk.getLength(offset));
  }
}
