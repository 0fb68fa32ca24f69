package io.tandemlog.bench.load;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.OffsetRange;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.workload.Permutation;
import io.tandemlog.checker.digest.FollowCheck;
import io.tandemlog.checker.digest.RunDigest;
import io.tandemlog.checker.digest.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The check of one shard after every shard's load has ended: it asks the cluster where each stream
 * ends, waits for the follows to get there, reads streams again, and fills the digest.
 */
final class Verification {
  private static final int STAT_BATCH_SIZE = 10_000;

  private final RunContext context;
  private final Agents agents;
  private final List<Observer> observers;
  private final List<DriverClient> clients;
  private final RunDigest digest;
  private final @Nullable OffsetRange[] ranges;
  private final Map<Integer, List<FollowCheck>> observerChecks = new HashMap<>();

  Verification(RunContext context, Agents agents, List<Observer> observers, RunDigest digest) {
    this.context = context;
    this.agents = agents;
    this.observers = observers;
    this.digest = digest;
    ranges = new OffsetRange[context.population.getStreamCount()];
    clients = new ArrayList<>();
    agents.getHosts().forEach(host -> clients.add(requireNonNull(host.getClient())));
  }

  /** Gets the offsets of the streams that this shard owns or observes. */
  void statStreams() throws InterruptedException {
    BitSet selected = new BitSet();
    getOwnedStreams().forEach(selected::set);
    observers.forEach(
        each -> each.getFollows().forEach(follow -> selected.set(follow.getStream())));
    int[] streams = selected.stream().toArray();
    for (int start = 0; start < streams.length; start += STAT_BATCH_SIZE) {
      int[] batch =
          Arrays.copyOfRange(streams, start, Math.min(streams.length, start + STAT_BATCH_SIZE));
      List<String> names = Arrays.stream(batch).mapToObj(context::getStreamName).toList();
      try {
        List<OffsetRange> results = clients.getFirst().stat(names).get();
        for (int i = 0; i < batch.length; i++) {
          ranges[batch[i]] = results.get(i);
        }
      } catch (ExecutionException e) {
        context.violations.add(Violations.Kind.UNREADABLE, "stat failed: " + e.getMessage());
        Arrays.stream(streams, start, streams.length).forEach(digest::excludeUnknown);
        return;
      }
    }
  }

  /** Waits until each follow that should reach the end of its stream has, or all have stalled. */
  void drainFollows() throws InterruptedException {
    List<CheckedFollow> remaining = new ArrayList<>();
    getOwnedStreams().mapToObj(agents::getFollow).filter(Objects::nonNull).forEach(remaining::add);
    for (Observer observer : observers) {
      IntStream.range(0, observer.getFollows().size())
          .filter(observer.getGroup()::isDrained)
          .forEach(index -> remaining.add(observer.getFollows().get(index)));
    }
    RunClock.waitUntil(
        () -> {
          remaining.removeIf(follow -> !follow.isOpen() || getLag(follow) == 0);
          return remaining.isEmpty();
        },
        () -> remaining.stream().mapToLong(this::getLag).sum(),
        context.settings.drainTimeout());
  }

  private long getLag(CheckedFollow follow) {
    long endOffset = getRange(follow.getStream()).nextOffset();
    long nextOffset = follow.getNextOffset();
    return nextOffset < 0 ? endOffset + 1 : Math.max(0, endOffset - nextOffset);
  }

  /** Ends the checks of all follows, reads streams again, and adds the results to the digest. */
  void compareStreams() throws InterruptedException {
    observers.forEach(this::addObserver);
    BitSet incompleteStreams = new BitSet();
    getOwnedStreams().filter(stream -> !addOwner(stream)).forEach(incompleteStreams::set);

    Rereader rereader = new Rereader(context, clients);
    boolean isProgressing = true;
    for (int stream : incompleteStreams.stream().toArray()) {
      isProgressing = isProgressing && startReread(rereader, stream, true);
    }
    long deadlineNanos = System.nanoTime() + context.settings.rereadDuration().toNanos();
    for (int stream : selectOptionalRereads(incompleteStreams)) {
      isProgressing =
          isProgressing
              && System.nanoTime() - deadlineNanos < 0
              && startReread(rereader, stream, false);
    }
    rereader.finishReads();
    for (int stream : incompleteStreams.stream().toArray()) {
      FollowCheck reread = rereader.getResult(stream);
      if (reread != null && reread.isComplete(getRange(stream).nextOffset())) {
        digest.addDelivered(reread);
      } else {
        digest.excludeDelivered(stream);
      }
    }
  }

  private void addObserver(Observer observer) {
    for (int index = 0; index < observer.getFollows().size(); index++) {
      CheckedFollow follow = observer.getFollows().get(index);
      if (observer.getGroup().isDrained(index) && follow.isOpen() && getLag(follow) > 0) {
        context.metrics.add(Counter.OBSERVER_FOLLOWS_BEHIND, 1);
        context.metrics.addError("observer follows did not reach the end of their streams");
      }
      FollowCheck check = follow.finishCheck();
      int stream = check.getStream();
      observerChecks.computeIfAbsent(stream, _ -> new ArrayList<>(1)).add(check);
      if (!observer.getGroup().receivesWholeStream(index)) {
        continue;
      }
      // A follow that opened at the tail before the load must have missed nothing, even if it says
      // that it started later.
      boolean isTrimmed = observer.getGroup().startsAtBeginning() && check.getStartOffset() > 0;
      if (check.getNextOffset() >= getRange(stream).nextOffset() && !isTrimmed) {
        digest.addObserved(check);
      } else {
        digest.excludeObserved(stream);
      }
    }
  }

  /** Adds a stream's offsets and its owner's follow. Returns false if that follow is incomplete. */
  private boolean addOwner(int stream) {
    OffsetRange range = getRange(stream);
    digest.addStored(stream, range.nextOffset());
    context.metrics.add(Counter.STREAMS_WITH_RECORDS, range.nextOffset() > 0 ? 1 : 0);
    context.metrics.add(Counter.STREAMS_TRIMMED, range.firstOffset() > 0 ? 1 : 0);
    context.metrics.add(Counter.RECORDS_STORED, range.nextOffset() - range.firstOffset());
    long acknowledgedEndOffset = context.acknowledged.getEndOffset(stream);
    boolean isTrimmedWrongly = range.firstOffset() > 0 && !context.settings.allowsTrimming();
    if (ranges[stream] != null
        && (isTrimmedWrongly || range.nextOffset() < acknowledgedEndOffset)) {
      context.violations.add(
          Violations.Kind.MISSING_RECORD,
          "stream %d has the offsets [%d, %d); expected [0, %d)"
              .formatted(stream, range.firstOffset(), range.nextOffset(), acknowledgedEndOffset));
    }
    CheckedFollow follow = agents.getFollow(stream);
    if (follow == null) {
      return range.nextOffset() == 0;
    }
    FollowCheck check = follow.finishCheck();
    if (check.isComplete(range.nextOffset())) {
      digest.addDelivered(check);
      return true;
    } else if (!agents.isRetired(stream)) {
      context.metrics.add(
          Counter.UNDELIVERED_RECORDS, range.nextOffset() - Math.max(0, check.getNextOffset()));
    }
    return range.nextOffset() == 0;
  }

  /**
   * Returns the other streams in a seeded random order. Those come first that an observer received
   * in part, because the digest does not cover such follows.
   */
  private int[] selectOptionalRereads(BitSet alreadyRead) {
    Permutation order = new Permutation(ranges.length, context.workload.seed());
    int[] candidates =
        IntStream.range(0, ranges.length)
            .map(order::getValue)
            .filter(stream -> !alreadyRead.get(stream))
            .toArray();
    return IntStream.concat(
            Arrays.stream(candidates).filter(this::hasPartialObserver),
            Arrays.stream(candidates)
                .filter(stream -> context.ownsStream(stream) && !hasPartialObserver(stream)))
        .toArray();
  }

  private boolean hasPartialObserver(int stream) {
    long endOffset = getRange(stream).nextOffset();
    return observerChecks.getOrDefault(stream, List.of()).stream()
        .anyMatch(check -> check.getRecordCount() > 0 && !check.isComplete(endOffset));
  }

  private boolean startReread(Rereader rereader, int stream, boolean keepsResult)
      throws InterruptedException {
    OffsetRange range = getRange(stream);
    List<FollowCheck> follows = new ArrayList<>(observerChecks.getOrDefault(stream, List.of()));
    CheckedFollow owner = agents.getFollow(stream);
    if (owner != null) {
      follows.add(owner.finishCheck());
    }
    return range.firstOffset() >= range.nextOffset()
        || rereader.startRead(stream, range, follows, keepsResult);
  }

  private IntStream getOwnedStreams() {
    return IntStream.range(0, ranges.length).filter(context::ownsStream);
  }

  private OffsetRange getRange(int stream) {
    OffsetRange range = ranges[stream];
    return range == null ? new OffsetRange(0, 0) : range;
  }
}
