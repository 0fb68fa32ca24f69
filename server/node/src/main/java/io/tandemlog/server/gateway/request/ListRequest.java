package io.tandemlog.server.gateway.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.ListMessages;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.ListMessages.ListExpired;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one page of streams from all partitions, as of one timestamp. The first page of a listing
 * takes the highest of the leaders' clocks, and the later pages name that timestamp. They also name
 * a digest of the partitions' branches, because a restore or a recovery changes what a timestamp
 * stands for. The page of a read also has its streams' states at that timestamp.
 */
final class ListRequest {
  /** Bounds the sum of the limits of the unanswered ranges. */
  private static final int MAX_OUTSTANDING_STREAMS = 4 * Limits.MAX_LIST_PAGE_STREAMS;

  private static final Set<Integer> KNOWN_TAGS =
      Stream.concat(StateQuery.KNOWN_TAGS.stream(), Stream.of(FieldTag.LIST_STREAMS_EXPIRED))
          .collect(Collectors.toUnmodifiableSet());

  private final ClientRequest request;
  private final RequestServices services;
  private final PartitionMap partitions;
  private final IntList partitionIds;
  private final byte[] after;

  /** The readable prefixes that can have a name of this page, ascending, or else any one. */
  private final List<byte[]> prefixes;

  private final int limit;
  private final NavigableMap<byte[], Offsets> page = new TreeMap<>(Arrays::compareUnsigned);
  private final ArrayDeque<Scan> waitingScans = new ArrayDeque<>();

  /** By partition id, the branch in its first answer for this page. */
  private final Map<Integer, HistoryBranch> branches = new HashMap<>();

  private final ListingSnapshot requested;
  private final StateQuery stateQuery;

  /** Null unless the request lists expiries. */
  private final @Nullable ExpiryQuery expiryQuery;

  private TermConfirmation confirmation = new TermConfirmation();
  private long timestamp;
  private int prefixIndex;
  private int missingClockCount;
  private int outstandingStreamCount;
  private boolean isExact;
  private boolean hasBranchChanged;

  private record Offsets(long firstOffset, long nextOffset) {}

  /** See {@link ListExpired}. */
  private record ExpiryQuery(String cursorName, long afterTimestamp) {}

  /** The part of the current prefix that one partition has not listed yet. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Scan(int partitionId, byte[] startName, int limit) {}

  ListRequest(ClientRequest request, RequestServices services, ByteBuf body, Access access)
      throws InvalidRequestException {
    this.request = request;
    this.services = services;
    partitions = services.context().cluster().getPartitions();
    partitionIds = partitions.getIds();
    byte[] prefix = Wire.readBytes(body);
    after = Wire.readBytes(body);
    limit = Wire.readVarintAsInt(body);
    TaggedFields fields = InvalidRequestException.readTaggedFields(body, KNOWN_TAGS);
    boolean isRead = fields.findValue(FieldTag.STAT_CURSOR_NAMES) != null;
    stateQuery = StateQuery.parseFields(fields, isRead);
    ByteBuf snapshotField = fields.findValue(FieldTag.SNAPSHOT_TIMESTAMP);
    requested = snapshotField == null ? ListingSnapshot.NEW : ListingSnapshot.read(snapshotField);
    ByteBuf expiryField = fields.findValue(FieldTag.LIST_STREAMS_EXPIRED);
    expiryQuery = expiryField == null ? null : parseExpiryQuery(expiryField);
    InvalidRequestException.checkLimit("the page size", limit, Limits.MAX_LIST_PAGE_STREAMS);
    int nameBytes = Math.max(prefix.length, after.length);
    InvalidRequestException.checkLimit(
        "the name's length in bytes", nameBytes, Limits.MAX_NAME_BYTES);
    if (limit == 0) {
      throw new InvalidRequestException("the page size is 0");
    }
    List<byte[]> readablePrefixes = access.listReadablePrefixes(prefix);
    if (readablePrefixes.isEmpty()) {
      InvalidRequestException.throwIfPresent(access.checkStream(Right.READ, prefix));
    }
    List<byte[]> remainingPrefixes =
        readablePrefixes.stream()
            .filter(
                readable -> Arrays.compareUnsigned(after, ListMessages.getEndName(readable)) < 0)
            .toList();
    prefixes =
        remainingPrefixes.isEmpty()
            ? readablePrefixes.stream().limit(1).toList()
            : remainingPrefixes;
    request.setWeight(limit);
  }

  private ExpiryQuery parseExpiryQuery(ByteBuf field) throws InvalidRequestException {
    if (services.context().cluster().getFormatLevel() < FormatLevel.RELEASE_0_3_1) {
      InvalidRequestException.throwIfPresent(
          ErrorDetail.of(
              ErrorCode.UNSUPPORTED_VERSION, "a listing of expiries needs format level 2"));
    } else if (stateQuery.isRead() || isLaterPage()) {
      throw new InvalidRequestException("a listing of expiries has no states and no snapshot");
    }
    byte[] cursorName = Wire.readBytes(field);
    InvalidRequestException.throwIfPresent(Names.checkName("cursor name", cursorName));
    return new ExpiryQuery(new String(cursorName, UTF_8), Wire.readLong(field));
  }

  void start() {
    if (services.isKnownTimestamp(requested.timestamp())) {
      startPage(requested.timestamp());
      return;
    }
    timestamp = RequestServices.MIN_TIMESTAMP;
    missingClockCount = partitionIds.size();
    for (int partitionId : partitionIds) {
      request.sendPartitionRequest(
          partitionId, ListMessages.READ_CLOCK, () -> MessageType.Empty.BODY, this::collectClock);
    }
  }

  private void collectClock(long clockMicros) {
    timestamp = Math.max(timestamp, clockMicros);
    if (--missingClockCount > 0) {
      return;
    }
    if (requested.timestamp() < 0 || requested.timestamp() > timestamp) {
      request.fail(
          ErrorDetail.of(
              ErrorCode.INVALID_REQUEST,
              "the snapshot timestamp is "
                  + requested.timestamp()
                  + ", expected that of an earlier page, at most "
                  + timestamp));
    } else {
      startPage(requested.timestamp() == 0 ? timestamp : requested.timestamp());
    }
  }

  private void startPage(long pageTimestamp) {
    timestamp = pageTimestamp;
    page.clear();
    branches.clear();
    hasBranchChanged = false;
    confirmation = new TermConfirmation();
    isExact = true;
    prefixIndex = 0;
    startPrefix();
  }

  private void startPrefix() {
    if (page.size() == limit || prefixIndex == prefixes.size()) {
      finishPage();
      return;
    }
    byte[] prefix = prefixes.get(prefixIndex);
    byte[] startName =
        Arrays.compareUnsigned(after, prefix) < 0 ? prefix : StoreKeys.getSuccessor(after);
    // With hashed names, a partition's share rarely exceeds the mean by four standard deviations.
    int meanCount = Math.ceilDiv(limit, partitionIds.size());
    int scanLimit = Math.min(limit, meanCount + (int) (4 * Math.sqrt(meanCount)));
    for (int partitionId : partitionIds) {
      waitingScans.add(new Scan(partitionId, startName, scanLimit));
    }
    sendScans();
  }

  private void sendScans() {
    while (!waitingScans.isEmpty() && outstandingStreamCount < MAX_OUTSTANDING_STREAMS) {
      Scan scan = waitingScans.remove();
      byte[] endName =
          page.size() < limit ? ListMessages.getEndName(prefixes.get(prefixIndex)) : page.lastKey();
      boolean isEmpty = Arrays.compareUnsigned(scan.startName, endName) >= 0;
      if (!isEmpty || !branches.containsKey(scan.partitionId)) {
        outstandingStreamCount += scan.limit;
        ListRange range =
            new ListRange(isEmpty ? endName : scan.startName, endName, scan.limit, timestamp);
        Consumer<ListResult> onResult = result -> mergeResult(scan, result);
        if (expiryQuery == null) {
          request.sendPartitionRequest(scan.partitionId, ListRange.TYPE, () -> range, onResult);
        } else {
          var expired = new ListExpired(range, expiryQuery.cursorName, expiryQuery.afterTimestamp);
          request.sendPartitionRequest(scan.partitionId, ListExpired.TYPE, () -> expired, onResult);
        }
      }
    }
    if (outstandingStreamCount == 0) {
      prefixIndex++;
      startPrefix();
    }
  }

  private void mergeResult(Scan scan, ListResult result) {
    for (ListEntry entry : result.entries()) {
      page.put(entry.name(), new Offsets(entry.firstOffset(), entry.nextOffset()));
      if (page.size() > limit) {
        page.pollLastEntry();
      }
    }
    isExact &= result.isExact();
    hasBranchChanged |=
        !branches.computeIfAbsent(scan.partitionId, _ -> result.branch()).equals(result.branch());
    confirmation.addTerm(scan.partitionId, result.unconfirmedTerm());
    if (result.resumeName().length > 0) {
      waitingScans.add(
          new Scan(scan.partitionId, result.resumeName(), Math.min(limit, 4 * scan.limit)));
    }
    outstandingStreamCount -= scan.limit;
    sendScans();
  }

  private void finishPage() {
    ListingSnapshot snapshot =
        new ListingSnapshot(
            timestamp,
            HistoryBranch.computeClusterDigest(
                services.context().cluster().getCluster().clusterId(), partitions, branches));
    if (isLaterPage() && (hasBranchChanged || !snapshot.equals(requested))) {
      services.context().counters().increment("gateway.listing_history_changed");
      request.fail(
          ErrorDetail.of(
              ErrorCode.HISTORY_CHANGED,
              "a partition may have lost records since the first page of snapshot %s, in a restore, a recovery or a reboot of most of its nodes; start the listing again"
                  .formatted(requested)));
    } else if (!isExact || hasBranchChanged) {
      onSnapshotExpired();
    } else if (stateQuery.isRead()) {
      collectStates(snapshot);
    } else {
      sendPage(output -> writePage(output, snapshot), this::start);
    }
  }

  private void collectStates(ListingSnapshot snapshot) {
    List<StreamName> names = page.keySet().stream().map(StreamName::new).toList();
    var states = new StateCollector(request, services, stateQuery, names.size(), names::get);
    Runnable restart =
        () -> {
          states.releaseBytes();
          start();
        };
    Consumer<ByteBuf> writer =
        output -> {
          writePage(output, snapshot);
          states.writeResult(output, timestamp);
        };
    states.collectStates(
        timestamp,
        partitionId -> {
          HistoryBranch branch = branches.get(partitionId);
          return branch == null ? StatAt.ANY_TIMELINE : branch.timelineId();
        },
        confirmation,
        () -> {
          if (IntStream.range(0, names.size())
              .allMatch(index -> isListedBranch(names.get(index), states.getBranch(index)))) {
            sendPage(writer, restart);
          } else {
            restart.run();
          }
        },
        () -> {
          states.releaseBytes();
          onSnapshotExpired();
        });
  }

  /** Returns whether {@code branch} is the one in which the stream was listed. */
  private boolean isListedBranch(StreamName name, HistoryBranch branch) {
    HistoryBranch listed = requireNonNull(branches.get(name.getPartition(partitions)));
    return branch.recoveryNumber() == listed.recoveryNumber()
        && branch.timelineId() == listed.timelineId();
  }

  private void sendPage(Consumer<ByteBuf> writer, Runnable onTermEnded) {
    confirmation.confirmTerms(request, timestamp, () -> request.succeed(writer), onTermEnded);
  }

  /** Only the first page can take another timestamp. */
  private void onSnapshotExpired() {
    if (isLaterPage()) {
      services.context().counters().increment("gateway.listing_expired");
      request.fail(
          ErrorDetail.of(
              ErrorCode.SNAPSHOT_EXPIRED,
              "a leader has changed, or has discarded its earlier states, since the first page of snapshot %s; start again"
                  .formatted(requested)));
    } else {
      services.context().counters().increment("gateway.listing_restarted");
      start();
    }
  }

  private boolean isLaterPage() {
    return requested.timestamp() != 0;
  }

  private void writePage(ByteBuf output, ListingSnapshot snapshot) {
    snapshot.write(output);
    Wire.writeVarint(output, page.size());
    page.forEach(
        (name, offsets) -> {
          Wire.writeBytes(output, name);
          Wire.writeVarint(output, offsets.firstOffset);
          Wire.writeVarint(output, offsets.nextOffset);
        });
  }
}
