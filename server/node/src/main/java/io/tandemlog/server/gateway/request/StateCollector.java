package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.StreamMessages.PastState;
import io.tandemlog.server.messages.StreamMessages.SelectedStatAt;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Collects the states of streams at one timestamp, and writes them as the result of a STAT. */
final class StateCollector {
  /** Bounds the heap that one request takes at its gateway and at the leaders. */
  static final int MAX_OUTSTANDING_STREAMS = 4096;

  private final ClientRequest request;
  private final RequestServices services;
  private final StateQuery query;
  private final IntFunction<StreamName> names;
  private final byte[][] encodedStates;
  private final HistoryBranch[] branches;

  /** By stream and then by time. */
  private final long[] timeOffsets;

  /** The streams of a partition share one instance. */
  private final ObjectOpenHashSet<HistoryBranch> distinctBranches = new ObjectOpenHashSet<>(2);

  private long stateBytes;

  /** {@code names} returns the name at each index below {@code streamCount}. */
  StateCollector(
      ClientRequest request,
      RequestServices services,
      StateQuery query,
      int streamCount,
      IntFunction<StreamName> names) {
    this.request = request;
    this.services = services;
    this.query = query;
    this.names = names;
    encodedStates = new byte[streamCount][];
    branches = new HistoryBranch[query.isRead() ? streamCount : 0];
    timeOffsets = new long[streamCount * query.times().length];
    request.chargeBytes((long) Long.BYTES * timeOffsets.length);
  }

  /**
   * Runs {@code onCollected} once it has every state at {@code timestamp}, or {@code onExpired} if
   * a leader no longer has one. It runs neither if the request fails.
   *
   * @param timelineIds by partition id, the timeline in which {@code timestamp} was taken
   */
  void collectStates(
      long timestamp,
      IntToLongFunction timelineIds,
      TermConfirmation confirmation,
      Runnable onCollected,
      Runnable onExpired) {
    new Pass(timestamp, timelineIds, confirmation, onCollected, onExpired).sendRequests();
  }

  /** Returns false if the result has become too large, which fails the request. */
  boolean trySetState(int index, StreamState state) {
    ByteBuf encoded = Unpooled.buffer();
    query.selectValues(state).write(encoded);
    int addedBytes =
        encoded.readableBytes() - (encodedStates[index] == null ? 0 : encodedStates[index].length);
    request.chargeBytes(addedBytes);
    stateBytes += addedBytes;
    encodedStates[index] = ByteBufUtil.getBytes(encoded);
    if (getResultBytes() > request.getMaxResultBytes()) {
      request.fail(
          ErrorDetail.ofLimit(
              "the size of the streams' cursors and metadata",
              getResultBytes(),
              request.getMaxResultBytes()));
    } else if (request.isHardLimitExceeded()) {
      request.fail(ClientRequest.MEMORY_EXHAUSTED);
    } else {
      return true;
    }
    return false;
  }

  HistoryBranch getBranch(int index) {
    return branches[index];
  }

  /** Takes its memory off the request, which goes on without these states. */
  void releaseBytes() {
    request.chargeBytes(-stateBytes - (long) Long.BYTES * timeOffsets.length);
  }

  void writeResult(ByteBuf output, long timestamp) {
    Wire.writeVarint(output.writeLong(timestamp), encodedStates.length);
    Wire.reserveBytes(output, (int) getResultBytes());
    Arrays.stream(encodedStates).forEach(output::writeBytes);
    Arrays.stream(branches).forEach(branch -> Wire.writeBytes(output, branch.encodeForClient()));
    Arrays.stream(timeOffsets).forEach(offset -> Wire.writeVarint(output, offset));
  }

  private long getResultBytes() {
    return stateBytes
        + (long) HistoryBranch.ESTIMATED_BYTES * branches.length
        + (long) Long.BYTES * timeOffsets.length;
  }

  /** The requests for one timestamp. */
  private final class Pass {
    private final long timestamp;
    private final IntToLongFunction timelineIds;
    private final TermConfirmation confirmation;
    private final Runnable onCollected;
    private final Runnable onExpired;
    private int nextIndex;
    private int outstandingCount;
    private boolean isExpired;

    Pass(
        long timestamp,
        IntToLongFunction timelineIds,
        TermConfirmation confirmation,
        Runnable onCollected,
        Runnable onExpired) {
      this.timestamp = timestamp;
      this.timelineIds = timelineIds;
      this.confirmation = confirmation;
      this.onCollected = onCollected;
      this.onExpired = onExpired;
    }

    void sendRequests() {
      while (nextIndex < encodedStates.length && outstandingCount < MAX_OUTSTANDING_STREAMS) {
        sendStatAt(nextIndex++);
      }
      if (outstandingCount == 0) {
        (isExpired ? onExpired : onCollected).run();
      }
    }

    private void sendStatAt(int index) {
      StreamName name = names.apply(index);
      int partitionId = services.getPartition(name);
      outstandingCount++;
      Supplier<StatAt> stat =
          () -> new StatAt(name, timestamp, timelineIds.applyAsLong(partitionId), query.times());
      Consumer<Optional<PastState>> handler =
          result -> {
            outstandingCount--;
            isExpired |= result.isEmpty();
            if (result.isEmpty() || trySetPastState(index, partitionId, result.get())) {
              sendRequests();
            }
          };
      List<String> cursorNames = query.cursorNames();
      if (cursorNames != null
          && services.context().cluster().getFormatLevel() >= FormatLevel.RELEASE_0_3_1) {
        request.sendPartitionRequest(
            partitionId,
            SelectedStatAt.TYPE,
            () -> new SelectedStatAt(stat.get(), cursorNames),
            handler);
      } else {
        request.sendPartitionRequest(partitionId, StatAt.TYPE, stat, handler);
      }
    }

    private boolean trySetPastState(int index, int partitionId, PastState past) {
      confirmation.addTerm(partitionId, past.unconfirmedTerm());
      if (query.isRead()) {
        int timeCount = query.times().length;
        branches[index] = distinctBranches.addOrGet(past.branch());
        long[] offsets = Arrays.copyOf(past.timeOffsets(), timeCount);
        System.arraycopy(offsets, 0, timeOffsets, index * timeCount, timeCount);
      }
      return trySetState(index, past.state());
    }
  }
}
