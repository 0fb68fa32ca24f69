package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.PrefixFollow;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates, closes, deletes and expires streams while prefix follows start, reconnect and resume.
 * Each follow must find every stream, and deliver each offset once and in order. One from the tail
 * must deliver every transaction that was submitted after it had opened. From any start, it must
 * report a trim of such a record, and from the tail no other trim.
 */
public final class PrefixWorkload {
  private static final String PREFIX = "found/";
  private static final int MAX_PENDING_CALLS = 20;
  private static final int MAX_STREAM_COUNT = 300;

  /** All followers fit into the follow memory of one node that cannot borrow from its pool. */
  private static final int SMALL_POOL_STREAM_COUNT = 100;

  private static final int MAX_FOLLOWER_COUNT = 3;

  /** This long after its first event, a follow's start is fixed, even if it has not opened. */
  private static final long START_DELAY_NANOS = 1500 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient writer;
  private final List<Follower> followers = new ArrayList<>();
  private final List<CompletableFuture<?>> pendingCalls = new ArrayList<>();

  /** By stream, the offset after its last acknowledged record. */
  private final Map<String, Long> acknowledgedOffsets = new HashMap<>();

  private final int maxStreamCount;
  private int streamCount;
  private boolean isStopped;

  private PrefixWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    maxStreamCount =
        cluster.getNodes().stream().anyMatch(SimulatedNode::hasLimitedMemoryPool)
            ? SMALL_POOL_STREAM_COUNT
            : MAX_STREAM_COUNT;
    random = cluster.getScheduler().splitRandom();
    writer = cluster.addClient(AgentWorkload::setLongTimeouts).client();
  }

  public static PrefixWorkload startWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    PrefixWorkload workload = new PrefixWorkload(cluster, counts);
    workload.changeRule(
        "\"max_idle_s\":"
            + (1 << workload.random.nextInt(6))
            + ArchiveWorkload.formatRuleArguments(cluster));
    workload.followers.add(workload.new Follower(Position.earliest()));
    workload.issueCalls();
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  public void finish() {
    changeRule("\"remove\":true");
    cluster.waitUntil(
        "the prefix's writes", () -> pendingCalls.stream().allMatch(CompletableFuture::isDone));
    cluster.waitUntilQuiescent();
    List<StreamSummary> streams =
        cluster.waitFor(writer.listStreams(PREFIX, "", Limits.MAX_LIST_PAGE_STREAMS));
    List<String> names = streams.stream().map(StreamSummary::name).toList();
    Iterator<StreamState> orderedStates = cluster.waitFor(writer.stat(names)).iterator();
    Map<String, StreamState> states = new HashMap<>();
    names.forEach(name -> states.put(name, orderedStates.next()));
    for (Follower follower : followers) {
      cluster.waitUntilNoProblem(() -> follower.findUndeliveredStream(streams));
      follower.checkStarts(streams, states);
      follower.isClosed = true;
      follower.client.close();
    }
    counts.merge("workload.prefix_streams", (long) streams.size(), Long::sum);
    writer.close();
  }

  private void changeRule(String field) {
    cluster.waitFor(writer.admin("retention", "{\"prefix\":\"%s\",%s}".formatted(PREFIX, field)));
  }

  private void issueCalls() {
    if (isStopped) {
      return;
    }
    pendingCalls.removeIf(CompletableFuture::isDone);
    // Writes pile up in an outage, in which the last follower starts.
    if (pendingCalls.size() >= MAX_PENDING_CALLS / 2 && followers.size() < MAX_FOLLOWER_COUNT) {
      followers.add(new Follower(Position.tail()));
    }
    for (Follower follower : followers) {
      if (follower.isStartFixed()
          && !follower.isOpened
          && random.nextInt(4) == 0
          && pendingCalls.size() < 2 * MAX_PENDING_CALLS) {
        appendDuringReconnect(follower);
      }
    }
    for (int i = random.nextInt(3); i >= 0 && pendingCalls.size() < MAX_PENDING_CALLS; i--) {
      pendingCalls.add(
          random.nextInt(20) == 0
              ? writer.delete(pickStream(/* isNew= */ false))
              : appendRecords());
    }
    Follower follower = followers.get(random.nextInt(followers.size()));
    switch (random.nextInt(40)) {
      case 0 -> follower.client.reconnect();
      case 1 -> follower.resumeFollow();
      case 2, 3 -> {
        if (followers.size() < MAX_FOLLOWER_COUNT - 1) {
          followers.add(new Follower(pickStart()));
        }
      }
      default -> {}
    }
    cluster.getScheduler().schedule(random.nextLong(150 * MILLISECOND), this::issueCalls);
  }

  /** A follow that has not opened yet misses the announcement, and must list the stream. */
  private void appendDuringReconnect(Follower follower) {
    counts.merge("workload.prefix_reconnect_before_opening", 1L, Long::sum);
    String stream = pickStream(/* isNew= */ true);
    Map<String, Long> maxStartOffsets = follower.maxStartOffsets;
    follower.client.setReading(false);
    pendingCalls.add(
        writer
            .commit(Transaction.builder().ordered(false).append(stream, "record").build())
            .thenAccept(result -> maxStartOffsets.merge(stream, result.getOffset(0), Math::min)));
    cluster
        .getScheduler()
        .schedule(
            100 * MILLISECOND,
            () -> {
              follower.client.reconnect();
              follower.client.setReading(true);
            });
  }

  private Position pickStart() {
    return switch (random.nextInt(7)) {
      case 0 -> Position.earliest();
      case 1 -> Position.last(random.nextInt(3));
      case 2 -> Position.time(0);
      case 3 -> Position.cursor("unset");
      default -> Position.tail();
    };
  }

  private String pickStream(boolean isNew) {
    boolean createsStream = streamCount == 0 || (isNew && streamCount < maxStreamCount);
    return PREFIX + (createsStream ? streamCount++ : random.nextInt(streamCount));
  }

  private CompletableFuture<?> appendRecords() {
    List<String> streams = List.of(pickStream(true), pickStream(random.nextBoolean()));
    Transaction.Builder builder = Transaction.builder().ordered(false);
    streams.forEach(stream -> builder.append(stream, "record"));
    if (random.nextInt(10) == 0) {
      builder.close(streams.getFirst());
    }
    // This stream sorts directly after the prefix.
    builder.append("found0", "record");
    List<Map<String, Long>> maxStartOffsets =
        followers.stream()
            .filter(Follower::isStartFixed)
            .map(follower -> follower.maxStartOffsets)
            .toList();
    return writer
        .commit(builder.build())
        .thenCompose(
            result -> {
              for (int i = 0; i < streams.size(); i++) {
                acknowledgedOffsets.merge(streams.get(i), result.getOffset(i) + 1, Math::max);
                for (Map<String, Long> offsets : maxStartOffsets) {
                  offsets.merge(streams.get(i), result.getOffset(i), Math::min);
                }
              }
              return random.nextInt(8) == 0
                  ? writer.trim(streams.getFirst(), result.getOffset(0) + 1).thenAccept(_ -> {})
                  : CompletableFuture.allOf();
            });
  }

  private final class Follower implements FollowHandler {
    final TandemClient client = cluster.addClient().client();

    /** By stream, the lowest offset that was submitted after its start was fixed. */
    Map<String, Long> maxStartOffsets = new TreeMap<>();

    /** A follow from the tail has missed no record below these. It is empty for another start. */
    final Map<String, Long> minStartOffsets = new HashMap<>();

    final Set<String> trimmedStreams = new HashSet<>();
    final Map<String, Long> startOffsets = new TreeMap<>();
    final Map<String, Long> nextOffsets = new TreeMap<>();
    final Set<String> failedStreams = new HashSet<>();
    final Set<String> endedStreams = new HashSet<>();
    final boolean isFromEarliest;
    PrefixFollow follow;
    long firstEventNanos = Long.MAX_VALUE;
    boolean isOpened;
    boolean isFromTail;
    boolean isClosed;
    @Nullable String violation;

    Follower(Position start) {
      isFromEarliest = start.equals(Position.earliest());
      if (start.equals(Position.tail())) {
        minStartOffsets.putAll(acknowledgedOffsets);
        isFromTail = true;
      }
      follow = client.followPrefix(PREFIX, FollowOptions.from(start), this);
      var _ = follow.whenOpened().thenRun(() -> isOpened = true);
    }

    boolean isStartFixed() {
      return isOpened
          || (isFromTail
              && cluster.getScheduler().getNanos() - START_DELAY_NANOS > firstEventNanos);
    }

    void resumeFollow() {
      if (isOpened) {
        counts.merge("workload.prefix_resumed", 1L, Long::sum);
        follow.close();
        FollowOptions options = FollowOptions.from(Position.earliest());
        Map<String, Position> positions = follow.getPositions();
        // The other streams now start at whatever their first offsets are.
        maxStartOffsets = new TreeMap<>(maxStartOffsets);
        maxStartOffsets.keySet().retainAll(startOffsets.keySet());
        minStartOffsets.clear();
        isFromTail = false;
        isOpened = false;
        follow = client.followPrefix(PREFIX, options, positions, this);
        var _ = follow.whenOpened().thenRun(() -> isOpened = true);
      }
    }

    @Override
    public void onOpened(String stream, long offset) {
      firstEventNanos = Math.min(firstEventNanos, cluster.getScheduler().getNanos());
      startOffsets.putIfAbsent(stream, offset);
      if (!stream.startsWith(PREFIX)) {
        violation = "it has opened " + stream;
      }
      nextOffsets.putIfAbsent(stream, offset);
      if (endedStreams.remove(stream)) {
        // The name may have been used and have expired again before the follow found it.
        nextOffsets.merge(stream, offset, Math::max);
      }
    }

    @Override
    public void onRecord(StreamRecord record) {
      Long expected = nextOffsets.put(record.getStream(), record.getOffset() + 1);
      if ((expected == null || expected != record.getOffset())
          && !failedStreams.contains(record.getStream())) {
        violation = "it has delivered " + record + " instead of offset " + expected;
      }
    }

    @Override
    public void onTrimmed(String stream, long firstOffset, TandemException error) {
      nextOffsets.remove(stream);
      trimmedStreams.add(stream);
      if (firstOffset <= minStartOffsets.getOrDefault(stream, -1L)
          && !cluster.hasNewHistory(stream)) {
        violation = "it has missed no record, but reports " + error.getMessage();
      }
    }

    @Override
    public void onError(String stream, TandemException error) {
      if (error.getCode() == ErrorCode.HISTORY_CHANGED && cluster.isHistoryChangeAllowed(stream)) {
        failedStreams.add(stream);
      } else if (error.isEndOfStream()) {
        endedStreams.add(stream);
        if (error.getMessage().contains("has expired")) {
          counts.merge("workload.prefix_stream_expired", 1L, Long::sum);
        }
      } else if (!isClosed) {
        violation = stream + " has ended with " + error.getLocalizedMessage();
      }
    }

    @Nullable String findUndeliveredStream(List<StreamSummary> streams) {
      if (violation != null) {
        throw new AssertionError("a prefix follow is wrong: " + violation);
      }
      return streams.stream()
          .filter(stream -> !failedStreams.contains(stream.name()))
          .filter(stream -> nextOffsets.getOrDefault(stream.name(), -1L) < stream.nextOffset())
          .map(stream -> "a prefix follow at " + nextOffsets.get(stream.name()) + " of " + stream)
          .findFirst()
          .orElse(null);
    }

    void checkStarts(List<StreamSummary> streams, Map<String, StreamState> states) {
      for (StreamSummary stream : streams) {
        String name = stream.name();
        long maxOffset = isFromEarliest ? stream.firstOffset() : Long.MAX_VALUE;
        // The follow need not report the records of a stream that expires before it is found.
        long lowestOffset =
            trimmedStreams.contains(name)
                ? stream.firstOffset()
                : requireNonNull(states.get(name)).startOffset();
        maxOffset =
            Math.min(
                maxOffset,
                Math.max(lowestOffset, maxStartOffsets.getOrDefault(name, Long.MAX_VALUE)));
        if (startOffsets.getOrDefault(name, 0L) > maxOffset && !cluster.hasNewHistory(name)) {
          throw new AssertionError(
              "a prefix follow has started %s at offset %d, expected at most %d"
                  .formatted(stream, startOffsets.get(name), maxOffset));
        }
      }
    }
  }
}
