package io.tandemlog.server.gateway.follow;

import static io.tandemlog.server.gateway.output.InvalidRequestException.checkLimit;
import static io.tandemlog.server.gateway.output.InvalidRequestException.throwIfPresent;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;

/**
 * The name watches of one client connection. They ask the partitions for names only while the
 * connection has capacity for output, so a client that does not read causes no queue.
 */
public final class ConnectionWatches {
  private static final int MAX_OUTSTANDING_PAGES = 32;

  final LoopContext context;
  final UpstreamRequests upstream;
  final ClientOutput output;
  final Budget budget;
  private final FollowMemory memory;
  private final Access access;
  private final Long2ObjectLinkedOpenHashMap<NameWatch> watches =
      new Long2ObjectLinkedOpenHashMap<>(2);
  private final ObjectLinkedOpenHashSet<PartitionWatch> unsentPolls =
      new ObjectLinkedOpenHashSet<>(2);
  private final ObjectLinkedOpenHashSet<PartitionWatch> unsentPages =
      new ObjectLinkedOpenHashSet<>(2);
  private int outstandingPageCount;

  public ConnectionWatches(FollowService service, ClientOutput output, Access access) {
    this.output = output;
    this.access = access;
    context = service.context;
    upstream = service.upstream;
    memory = service.memory;
    budget = memory.createConnectionBudget();
  }

  public void onOpen(ByteBuf body) {
    long watchId = Wire.readVarint(body);
    byte[] prefix = Wire.readBytes(body);
    if (watches.containsKey(watchId)) {
      throw new MalformedFrameException("watch_id " + watchId + " is in use");
    }
    try {
      ByteBuf field =
          InvalidRequestException.readTaggedFields(body, Set.of(FieldTag.WATCH_OPEN_STATE))
              .findValue(FieldTag.WATCH_OPEN_STATE);
      boolean needsStartOffsets = field != null && Wire.readBoolean(field);
      WatchState state = field == null ? null : WatchState.read(field);
      NameWatch watch = new NameWatch(this, watchId, admitWatch(prefix), needsStartOffsets, state);
      watches.put(watchId, watch);
      budget.chargeBytes(NameWatch.WATCH_BYTES);
      watch.addPartitions();
    } catch (InvalidRequestException e) {
      ByteBuf frame = output.beginFrame(FrameType.WATCH_ENDED);
      Wire.writeVarint(frame, watchId);
      e.getError().write(frame);
      output.endFrame();
    }
  }

  public void onClose(ByteBuf body) {
    NameWatch watch = watches.remove(Wire.readVarint(body));
    if (watch != null) {
      closeWatch(watch);
      sendRequests();
    }
  }

  public void closeAll() {
    watches.values().forEach(this::closeWatch);
    watches.clear();
  }

  /** Sends the requests that have waited for capacity. */
  public void sendRequests() {
    if ((unsentPolls.isEmpty() && unsentPages.isEmpty()) || !output.hasCapacity()) {
      return;
    }
    while (!unsentPolls.isEmpty()) {
      unsentPolls.removeFirst().sendPoll();
    }
    while (!unsentPages.isEmpty() && outstandingPageCount < MAX_OUTSTANDING_PAGES) {
      outstandingPageCount++;
      unsentPages.removeFirst().sendPage();
    }
  }

  void queuePoll(PartitionWatch part) {
    unsentPolls.add(part);
  }

  void queuePage(PartitionWatch part) {
    unsentPages.add(part);
  }

  void onPageEnded() {
    outstandingPageCount--;
  }

  void removeFromQueues(PartitionWatch part) {
    unsentPolls.remove(part);
    unsentPages.remove(part);
  }

  private void closeWatch(NameWatch watch) {
    watch.close();
    budget.releaseBytes(NameWatch.WATCH_BYTES);
  }

  /** Returns the prefixes to watch, which are those that a listing of {@code prefix} covers. */
  private List<byte[]> admitWatch(byte[] prefix) throws InvalidRequestException {
    checkLimit("the prefix's length in bytes", prefix.length, Limits.MAX_NAME_BYTES);
    checkLimit(
        "the connection's watch count", watches.size() + 1L, Limits.MAX_WATCHES_PER_CONNECTION);
    List<byte[]> prefixes = access.listReadablePrefixes(prefix);
    if (prefixes.isEmpty()) {
      throwIfPresent(access.checkStream(Right.READ, prefix));
    }
    int partitionCount = context.cluster().getPartitions().getCount();
    if (!budget.canAdmit(
        NameWatch.WATCH_BYTES + NameWatch.estimateBytes(partitionCount, prefixes.size()))) {
      context.counters().increment("watch.refused");
      throw new InvalidRequestException(memory.refusal);
    }
    return prefixes;
  }
}
