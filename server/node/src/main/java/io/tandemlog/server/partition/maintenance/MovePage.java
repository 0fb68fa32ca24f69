package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.RecordLocation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes a sequence of moves in about 16 bytes each, a tenth of the heap of their objects. */
final class MovePage {
  private final ByteBuf bytes = Unpooled.buffer(0);
  private @Nullable RecordMove lastMove;

  void addMove(RecordMove move) {
    boolean startsChunk =
        lastMove == null
            || lastMove.chunkEndOffset() != move.chunkEndOffset()
            || !lastMove.hasSameStream(move);
    lastMove = move;
    bytes.writeBoolean(startsChunk);
    if (startsChunk) {
      Wire.writeVarint(bytes, move.partitionId());
      move.name().writeName(bytes);
      Wire.writeVarint(bytes, move.chunkEndOffset());
    }
    RecordLocation source = move.source();
    Wire.writeVarint(bytes, move.chunkEndOffset() - source.offset());
    Wire.writeVarint(bytes, source.position());
    Wire.writeVarint(bytes, source.length());
    bytes.writeInt(source.checksum());
  }

  int getByteCount() {
    return bytes.writerIndex();
  }

  /** Returns the encoded moves, and empties this page. */
  byte[] takeBytes() {
    byte[] encoded = ByteBufUtil.getBytes(bytes);
    bytes.clear();
    lastMove = null;
    return encoded;
  }

  /** Passes the moves in a result of {@link #takeBytes} to {@code visitor}, in order. */
  static void decodeMoves(byte[] encoded, Consumer<RecordMove> visitor) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    for (RecordMove move = null; input.isReadable(); visitor.accept(move)) {
      move = readMove(input, move);
    }
  }

  private static RecordMove readMove(ByteBuf input, @Nullable RecordMove previous) {
    RecordMove sameChunk = input.readBoolean() ? null : previous;
    int partitionId = sameChunk != null ? sameChunk.partitionId() : Wire.readVarintAsInt(input);
    StreamName name = sameChunk != null ? sameChunk.name() : StreamName.read(input);
    long endOffset = sameChunk != null ? sameChunk.chunkEndOffset() : Wire.readVarint(input);
    RecordLocation source =
        new RecordLocation(
            endOffset - Wire.readVarint(input),
            Wire.readVarint(input),
            Wire.readVarintAsInt(input),
            input.readInt());
    return new RecordMove(partitionId, name, endOffset, source);
  }
}
