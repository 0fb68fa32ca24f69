package io.tandemlog.server.partition.maintenance;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that each step of a run has to move, in order of partition, stream and offset. One
 * scan of the index serves all steps. Only each step's last page is in memory, and the others are
 * temporary values in the store. One worker at a time calls its methods, which block.
 */
final class MovePlan {
  private final KeyValueStore store;
  private final int pageBytes;
  private final List<StepMoves> steps = new ArrayList<>();
  private final NavigableMap<Long, StepRange> rangesByStart = new TreeMap<>();

  private record StepRange(long end, StepMoves moves) {}

  MovePlan(KeyValueStore store, List<CleaningStep> cleaningSteps, int pageBytes) {
    this.store = store;
    this.pageBytes = pageBytes;
    for (CleaningStep step : cleaningSteps) {
      StepMoves moves = new StepMoves(steps.size());
      steps.add(moves);
      step.ranges()
          .forEach(range -> rangesByStart.put(range.start(), new StepRange(range.end(), moves)));
    }
  }

  /** Deletes the pages of the last plan, which may be from before a restart. */
  static void deletePages(KeyValueStore store) {
    StoreKeys.deleteNodeTable(store, StoreKeys.MOVE_PLAN_TABLE);
  }

  /** Adds those records of {@code chunk}, from {@code startOffset} on, that lie in a step. */
  void addRecords(int partitionId, StreamName name, IndexChunk chunk, long startOffset) {
    for (long offset = startOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      Map.Entry<Long, StepRange> range = rangesByStart.floorEntry(position);
      if (range != null && position < range.getValue().end) {
        range.getValue().moves.addRecord(partitionId, name, chunk, offset);
      }
    }
  }

  StepMoves getMoves(int stepIndex) {
    return steps.get(stepIndex);
  }

  /** One step's records. It is read once, after the last record has been added. */
  final class StepMoves {
    private final int stepIndex;
    private final ByteBuf lastPage = Unpooled.buffer(0);
    private @Nullable IndexChunk lastChunk;
    private int storedPageCount;
    private int readPageCount;

    private StepMoves(int stepIndex) {
      this.stepIndex = stepIndex;
    }

    /** Appends the next page to {@code moves}, and returns false if there is none. */
    boolean readPage(Collection<RecordMove> moves) {
      ByteBuf page =
          readPageCount < storedPageCount
              ? Unpooled.wrappedBuffer(requireNonNull(store.get(getPageKey(readPageCount++))))
              : lastPage;
      boolean hasMoves = page.isReadable();
      for (RecordMove move = null; page.isReadable(); moves.add(move)) {
        move = readMove(page, move);
      }
      return hasMoves;
    }

    private void addRecord(int partitionId, StreamName name, IndexChunk chunk, long offset) {
      boolean startsChunk = !chunk.equals(lastChunk);
      lastChunk = chunk;
      lastPage.writeBoolean(startsChunk);
      if (startsChunk) {
        Wire.writeVarint(lastPage, partitionId);
        name.writeName(lastPage);
        Wire.writeVarint(lastPage, chunk.getEndOffset());
      }
      Wire.writeVarint(lastPage, chunk.getEndOffset() - offset);
      Wire.writeVarint(lastPage, chunk.getPosition(offset));
      Wire.writeVarint(lastPage, chunk.getLength(offset));
      lastPage.writeInt(chunk.getChecksum(offset));
      if (lastPage.writerIndex() >= pageBytes) {
        byte[] key = getPageKey(storedPageCount++);
        store.write(batch -> batch.put(key, ByteBufUtil.getBytes(lastPage)));
        lastPage.clear();
        lastChunk = null;
      }
    }

    private static RecordMove readMove(ByteBuf page, @Nullable RecordMove previous) {
      RecordMove sameChunk = page.readBoolean() ? null : previous;
      int partitionId = sameChunk != null ? sameChunk.partitionId() : Wire.readVarintAsInt(page);
      StreamName name = sameChunk != null ? sameChunk.name() : StreamName.read(page);
      long endOffset = sameChunk != null ? sameChunk.chunkEndOffset() : Wire.readVarint(page);
      RecordLocation source =
          new RecordLocation(
              endOffset - Wire.readVarint(page),
              Wire.readVarint(page),
              Wire.readVarintAsInt(page),
              page.readInt());
      return new RecordMove(partitionId, name, endOffset, source);
    }

    private byte[] getPageKey(int pageIndex) {
      return StoreKeys.allocateKey(
              StoreKeys.NODE_GROUP, StoreKeys.MOVE_PLAN_TABLE, 2 * Integer.BYTES)
          .putInt(stepIndex)
          .putInt(pageIndex)
          .array();
    }
  }
}
