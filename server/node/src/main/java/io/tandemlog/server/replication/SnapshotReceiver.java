package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Limits;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.replication.api.DiscardCheck;
import io.tandemlog.server.replication.api.DiscardCheck.Urgency;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.server.replication.wire.SnapshotChunk;
import io.tandemlog.server.replication.wire.SnapshotReply;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceLedger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Imports one snapshot into the log and the group's {@link StagedTables}. The old replica runs on
 * unchanged until all of the snapshot is durable.
 */
final class SnapshotReceiver {
  private static final long TICK_NANOS = 1_000_000_000;

  /**
   * A stall for this long ends the import, whose pin keeps the cleaner from freeing any later log.
   */
  private static final int ABANDON_TICK_COUNT = 10;

  /** An incomplete part holds its memory for this long without a new chunk. */
  private static final int INCOMPLETE_PART_TICK_COUNT = 60;

  private static final long DISCARD_POLL_NANOS = TICK_NANOS / 50;

  /** A record takes at least this multiple of its index entry in the log. */
  private static final int LOG_BYTES_PER_INDEX_BYTE = 2;

  private final HostServices host;
  private final ReplicaGroup group;
  private final GroupMember member;
  private final int groupId;
  private final int leaderId;
  private final StateMachine.SnapshotImporter importer;
  private final ImportSpace space;

  /** If the old replica's log changes, a leader sends it entries instead of this snapshot. */
  private final EntryId oldLastEntry;

  /** The fragments of the part that is not complete yet. */
  private final List<ByteBuf> fragments = new ArrayList<>();

  /** The complete parts that are not imported yet. {@link #budget} bounds them. */
  private final ArrayDeque<Part> parts = new ArrayDeque<>();

  private final Budget budget;

  /** The charge for {@link #fragments}, whose final size is unknown. */
  private long estimatedPartBytes;

  private int incompletePartTickCount;
  private SnapshotChunk latestChunk;
  private int receivedCount;
  private int stalledTickCount;

  /** The end of the log before the first part. An import that waits for its turn pins nothing. */
  private long startPosition;

  private @Nullable Runnable unpin;
  private boolean hasRefusedChunk;
  private boolean isBusy;
  private boolean isDurable;
  private boolean isClosed;

  private record Part(
      ByteBuf encoded, int byteCount, int lastSequence, boolean isLast, boolean needsRestore) {}

  private record LoggedPart(Part part, long dataPosition, SpaceLedger.Reservation reservation) {}

  SnapshotReceiver(HostServices host, GroupMember member, int leaderId, SnapshotChunk firstChunk) {
    this.host = host;
    this.member = member;
    this.group = member.group;
    this.groupId = group.state.groupId;
    this.leaderId = leaderId;
    this.latestChunk = firstChunk;
    this.budget = host.node.importBudget.createChild(0);
    this.importer = host.factories.apply(groupId).openImporter(groupId);
    this.oldLastEntry = group.state.raftLog.getLastEntry();
    this.space = new ImportSpace(host, oldLastEntry.index() > 0, this::advanceImport);
    host.loop.schedule(TICK_NANOS, this::onTick);
  }

  long getTransferId() {
    return latestChunk.transferId();
  }

  void onChunk(SnapshotChunk chunk) {
    latestChunk = chunk;
    if (!chunk.fragment().data().isReadable()) {
      // The lane is ordered, so every chunk before this one has arrived or was discarded.
      sendProgress(
          chunk.sequence() > receivedCount && canAcceptChunk()
              ? receivedCount
              : SnapshotReply.NO_SEQUENCE);
      return;
    }
    if (chunk.sequence() != receivedCount) {
      sendProgress();
      return;
    }
    if (!canAcceptChunk()) {
      host.counters.increment("replication.snapshot_part_refused");
      hasRefusedChunk = true;
      sendProgress();
      return;
    }
    if (fragments.isEmpty() && !chunk.fragment().endsPart()) {
      estimatedPartBytes =
          Math.min(Limits.MAX_RECORD_DATA_BYTES, host.node.importBudget.getLimitBytes() / 2);
      budget.chargeBytes(estimatedPartBytes);
    }
    incompletePartTickCount = 0;
    receivedCount++;
    fragments.add(chunk.fragment().data());
    if (chunk.fragment().endsPart()) {
      ByteBuf encoded = Unpooled.wrappedBuffer(fragments.toArray(ByteBuf[]::new));
      fragments.clear();
      budget.chargeBytes(encoded.readableBytes() - estimatedPartBytes);
      estimatedPartBytes = 0;
      parts.add(
          new Part(
              encoded,
              encoded.readableBytes(),
              chunk.sequence(),
              chunk.fragment().endsSnapshot(),
              SnapshotPart.hasDamage(encoded)));
      advanceImport();
    } else {
      sendProgress();
    }
  }

  /** Takes the next step, unless it must wait for a job, the log or the disk. */
  void advanceImport() {
    if (isBusy || isClosed || !group.areStagedTablesFree()) {
      return;
    }
    if (isObsolete()) {
      group.abandonImport();
    } else if (isDurable) {
      if (group.installSnapshot(latestChunk.header(), startPosition)) {
        host.counters.increment("replication.snapshot_installed");
        SnapshotReply.ofEnd(getTransferId()).send(host.messenger, leaderId, groupId);
      }
    } else if (!parts.isEmpty() && parts.getFirst().needsRestore) {
      restoreRecords(parts.getFirst().encoded);
    } else if (!parts.isEmpty() && group.writer.hasDiskSpace()) {
      importParts();
    }
  }

  void close() {
    isClosed = true;
    if (unpin != null) {
      unpin.run();
    }
    space.close();
    member.discardGuard.onImportEnded();
    budget.releaseBytes(budget.getUsedBytes());
  }

  private boolean isObsolete() {
    return !group.state.raftLog.getLastEntry().equals(oldLastEntry);
  }

  /** The old replica may have the last copies. Its checkpoint puts their index into the store. */
  private void restoreRecords(ByteBuf encoded) {
    isBusy = true;
    host.checkpointer.checkpointGroup(
        group,
        () ->
            HostServices.runMaintenance(
                host.loop,
                () ->
                    importer.restoreRecords(
                        SnapshotPart.sliceLogData(encoded), host.store, host.log),
                () -> {
                  Part part = parts.removeFirst();
                  parts.addFirst(
                      new Part(
                          encoded,
                          part.byteCount,
                          part.lastSequence,
                          part.isLast,
                          /* needsRestore= */ false));
                  isBusy = false;
                  advanceImport();
                }));
  }

  /** Imports all queued parts in one job, because each job may wait for a checkpoint or a flush. */
  private void importParts() {
    List<LoggedPart> logged = new ArrayList<>();
    for (Part part : parts) {
      SpaceLedger.Reservation reservation = part.needsRestore ? null : tryReserve(part);
      if (reservation == null) {
        break;
      }
      if (unpin == null) {
        startPosition = host.log.getEndPosition();
        unpin = host.importPins.pinPosition(startPosition);
      }
      ByteBuf data = SnapshotPart.sliceLogData(part.encoded);
      ByteBuf header = host.headerBuffer.clear();
      int type =
          SnapshotPart.hasDamage(part.encoded)
              ? RecordType.DAMAGED_SNAPSHOT_DATA
              : RecordType.SNAPSHOT_DATA;
      RaftCodec.writeFields(header, type, groupId);
      long position = data.isReadable() ? group.writer.append(header, data) : 0;
      if (position == SharedLog.BUFFER_FULL) {
        reservation.close();
        break;
      }
      logged.add(new LoggedPart(part, position + header.readableBytes(), reservation));
    }
    if (!logged.isEmpty()) {
      isBusy = true;
      stalledTickCount = 0;
      HostServices.runMaintenance(
          host.loop,
          () -> {
            logged.forEach(this::writePart);
            logged.forEach(each -> each.reservation.close());
            host.log.getSpaceLedger().sampleSpace();
          },
          () -> onPartsWritten(logged));
    }
  }

  private SpaceLedger.@Nullable Reservation tryReserve(Part part) {
    int logBytes = SnapshotPart.sliceLogData(part.encoded).readableBytes();
    return space.tryReserve(
        logBytes,
        part.byteCount - logBytes + logBytes / LOG_BYTES_PER_INDEX_BYTE,
        latestChunk.isNeededForQuorum());
  }

  private void writePart(LoggedPart logged) {
    ByteBuf data = SnapshotPart.sliceLogData(logged.part.encoded);
    host.store.write(
        logged.reservation,
        batch -> {
          KeyValueStore.Batch staged = StagedTables.redirectBatch(batch);
          SnapshotPart.storeValues(logged.part.encoded, staged);
          if (data.isReadable()) {
            importer.importLogData(data, logged.dataPosition, staged);
          }
          if (logged.part.isLast) {
            StagedTables.markComplete(batch, groupId, startPosition);
          }
        });
  }

  private void onPartsWritten(List<LoggedPart> logged) {
    if (isClosed) {
      return;
    }
    if (logged.getLast().part.isLast) {
      // A halted replica has saved its entries already.
      if (oldLastEntry.index() == 0 || member.integrity.isHalted()) {
        flushTables();
      } else {
        host.checkpointer.checkpointGroup(group, () -> compareWithOldReplica(null));
      }
      return;
    }
    isBusy = false;
    logged.forEach(_ -> budget.releaseBytes(parts.removeFirst().byteCount));
    boolean requestsResend = hasRefusedChunk && canAcceptChunk();
    hasRefusedChunk &= !requestsResend;
    sendProgress(requestsResend ? receivedCount : SnapshotReply.NO_SEQUENCE);
    advanceImport();
  }

  /** A null {@code startKey} selects the first page. */
  private void compareWithOldReplica(byte @Nullable [] startKey) {
    if (isClosed) {
      return;
    }
    Supplier<StateMachine.LastRecordPage> reader =
        new ReplicaRecords(host).createPageReader(member, startKey);
    StateMachine.Factory factory = host.factories.apply(groupId);
    Predicate<LastRecord> lossTest =
        record -> factory.lacksChange(StagedTables.getStagedId(groupId), host.store, record);
    host.loop.runInStoreOrder(
        () -> Optional.of(reader.get()).filter(page -> page.records().stream().noneMatch(lossTest)),
        matchingPage -> {
          if (matchingPage.isEmpty()) {
            onForkFound();
          } else if (matchingPage.get().nextKey() == null) {
            flushTables();
          } else {
            compareWithOldReplica(matchingPage.get().nextKey());
          }
        });
  }

  private void onForkFound() {
    // A replica that has received entries meanwhile can be ahead of the snapshot.
    if (!isClosed
        && (isObsolete()
            || !member.archiveEntries(
                0, ForkArchiver.Outcome.SNAPSHOT_INSTALLATION, this::flushTables))) {
      group.abandonImport();
    }
  }

  private void flushTables() {
    HostServices.runMaintenance(
        host.loop, host.store::flush, () -> awaitDiscardCheck(host.loop.getNanos()));
  }

  private void awaitDiscardCheck(long startNanos) {
    if (isClosed) {
      return;
    }
    member.discardGuard.onSnapshotComplete();
    if (isObsolete()
        || member.discardGuard.allowsDiscard(
            latestChunk.isNeededForQuorum() ? Urgency.QUORUM : Urgency.NODE)
        || (latestChunk.isNeededForQuorum()
            && host.loop.getNanos() - startNanos >= DiscardCheck.MAX_QUORUM_WAIT_NANOS)) {
      isBusy = false;
      isDurable = true;
      advanceImport();
    } else {
      host.loop.schedule(DISCARD_POLL_NANOS, () -> awaitDiscardCheck(startNanos));
    }
  }

  private void onTick() {
    if (isClosed) {
      return;
    }
    space.onTick();
    if (parts.isEmpty()
        && !fragments.isEmpty()
        && ++incompletePartTickCount >= INCOMPLETE_PART_TICK_COUNT) {
      // A sender that ends its transfer does not report that.
      group.abandonImport();
      return;
    }
    boolean hasLostSender =
        member.raft.getLeaderId() != leaderId || !host.cluster.isPeerAlive(leaderId);
    // The space that the import waits for may be garbage behind its own pin, or the old replica.
    boolean mayDiscardReplica =
        oldLastEntry.index() > 0 && !hasLostSender && !latestChunk.isNeededForQuorum();
    boolean isWaitingForSpace =
        ((unpin != null || mayDiscardReplica)
                && (host.log.isReserveLow() || space.lacksStoreSpace()))
            || (mayDiscardReplica && space.isWaitingForCleaner());
    // The check runs beside the transfer.
    boolean allowsDiscard = !isObsolete() && member.discardGuard.allowsDiscard(Urgency.NODE);
    stalledTickCount = !isBusy && (hasLostSender || isWaitingForSpace) ? stalledTickCount + 1 : 0;
    if (stalledTickCount < ABANDON_TICK_COUNT && !isObsolete()) {
      host.loop.schedule(TICK_NANOS, this::onTick);
    } else if (mayDiscardReplica && allowsDiscard) {
      // The disk has no room for both copies, and a majority without this one is up to date.
      host.counters.increment("replication.import_abandoned");
      group.reset();
    } else {
      group.abandonImport();
    }
  }

  /**
   * A started part is always completed. Imports that wait must not starve the one with the turn.
   */
  private boolean canAcceptChunk() {
    if (!fragments.isEmpty() || (parts.isEmpty() && space.hasTurn())) {
      return true;
    }
    return budget.getFreeBytes() > 0
        && (parts.isEmpty() || latestChunk.isNeededForQuorum() || !space.isWaitingForTurn());
  }

  private void sendProgress() {
    sendProgress(SnapshotReply.NO_SEQUENCE);
  }

  /** Withholds the last chunk of a part until the part is imported, which limits the sender. */
  private void sendProgress(int resendSequence) {
    int acceptedCount = parts.isEmpty() ? receivedCount : parts.getFirst().lastSequence;
    new SnapshotReply(getTransferId(), acceptedCount, false, resendSequence)
        .send(host.messenger, leaderId, groupId);
  }
}
