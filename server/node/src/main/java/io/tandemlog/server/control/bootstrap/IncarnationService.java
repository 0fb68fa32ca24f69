package io.tandemlog.server.control.bootstrap;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tandemlog.server.control.bootstrap.Announcement.KnownDisk;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.DiskRollbackDetector;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.PeerRules;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores this node's incarnation, and the address histories of its own disk and of its peers. A
 * node that starts at a new address, or with an unknown one in its join list, may be a copy, so it
 * <em>waits</em>, without sessions or replicas, until {@link MemberSearch} has chosen its
 * incarnation.
 */
public final class IncarnationService implements LinkListener {
  /** Bounds an announcement. Every node reports the lowest node ids, so the reports overlap. */
  private static final int MAX_ANNOUNCED_DISK_COUNT = 64;

  private final ControlContext context;
  private final NodeServices services;
  private final MetadataService metadata;
  private final DiskRollbackDetector rollbackDetector;
  private final PeerAdmission admission;

  /** Includes the address change of this start, which is stored when the wait ends. */
  private final AddressHistory ownHistory;

  private final boolean hasMoved;

  /** By node id, the starts whose reported histories may not be durable yet. */
  private final Map<Integer, Long> unsavedStartIds = new TreeMap<>();

  private StoredIncarnation durable;
  private StoredIncarnation latest;
  private Runnable onAdmitted = () -> {};
  private boolean isSaving;

  public IncarnationService(
      ControlContext context,
      NodeServices services,
      StoredMembership membership,
      StoredIncarnation stored,
      MetadataService metadata,
      DiskRollbackDetector rollbackDetector,
      PeerAdmission admission) {
    this.context = context;
    this.services = services;
    this.metadata = metadata;
    this.rollbackDetector = rollbackDetector;
    this.admission = admission;
    durable = stored;
    List<String> joinAddresses =
        requireNonNullElse(stored.joinAddresses(), services.joinAddresses());
    latest = stored.withAddresses(stored.address(), joinAddresses);
    NodeRecord record = membership.metadata().getNode(context.nodeId());
    String address = services.self().address();
    AddressHistory history = durable.getHistory(context.nodeId());
    hasMoved =
        record != null
            && !address.equals(
                durable.address().isEmpty() ? record.getAddress() : durable.address());
    if (hasMoved) {
      // The continuity file may have been cloned with the disk, while the original keeps running.
      membership.continuity().withdrawAllProofs();
    }
    if (record == null || !(hasMoved || hasUnknownJoinAddress())) {
      ownHistory = history;
      admission.setIncarnationId(durable.id());
      // The record cannot stand for this disk for long, because a copy of the node can change it.
      latest = stored.withAddresses(address, joinAddresses);
      saveLatest();
    } else {
      ownHistory =
          history.withChange(
              membership.identity().lastStart().startCount() + 1, services.startId());
    }
    context
        .messenger()
        .register(
            HistoryReport.TYPE,
            (sourceId, _, report) -> {
              setHistory(sourceId, report.history());
              unsavedStartIds.put(sourceId, report.startId());
              saveLatest();
            });
  }

  public boolean isWaiting() {
    return admission.getIncarnationId() == PeerRules.NO_INCARNATION;
  }

  /** Returns the stored id, which a waiting node does not use yet. */
  public long getStoredId() {
    return durable.id();
  }

  /** Runs {@code task} now, or when the wait ends. */
  public void runWhenAdmitted(Runnable task) {
    if (isWaiting()) {
      onAdmitted = task;
    } else {
      task.run();
    }
  }

  /** Makes this node, at its current address, a member of the incarnation once that is durable. */
  void adoptIncarnation(long id) {
    context.counters().increment("cluster.incarnation_adopted");
    latest = id == latest.id() ? latest : latest.withId(id, metadata.getMetadata());
    latest =
        latest.withAddresses(services.self().address(), requireNonNull(latest.joinAddresses()));
    setHistory(context.nodeId(), ownHistory);
    saveLatest();
  }

  /**
   * Throws a {@link CommandException} if the join list of the empty node at {@code nodeAddress} may
   * be that of a cluster from which this one was copied.
   */
  public void checkJoinAddresses(String nodeAddress, List<String> joinAddresses) {
    for (String address : joinAddresses) {
      if (latest.formerAddresses().contains(address)
          && !address.equals(nodeAddress)
          && !services.joinAddresses().contains(address)
          && metadata.getMetadata().nodes().values().stream()
              .noneMatch(node -> admission.getAddress(node).equals(address))) {
        throw CommandException.ofInvalid(
            "--join names %s and %s, but the cluster at the first has moved or was copied from the second; remove one of them"
                .formatted(services.self().address(), address));
      }
    }
  }

  /**
   * A copy's node can have its old address, but its join list then names the copy's other nodes.
   */
  private boolean hasUnknownJoinAddress() {
    if (latest.id() != PeerRules.FIRST_INCARNATION
        && requireNonNull(latest.joinAddresses()).isEmpty()) {
      // It has already chosen an incarnation, whose join list is not confirmed yet.
      return false;
    }
    return services.joinAddresses().stream()
        .filter(address -> !address.equals(services.self().address()))
        .anyMatch(
            address ->
                isNewJoinAddress(address) && metadata.getMetadata().findNodeAt(address) == null);
  }

  /** See {@link Announcement#isTargetNew}. */
  boolean isNewJoinAddress(String address) {
    return !requireNonNull(latest.joinAddresses()).contains(address);
  }

  /**
   * Stores the join list once the incarnation is established. Until the controller has recorded the
   * new addresses, it may still have to merge with one that was created at the same time.
   */
  void confirmJoinAddresses() {
    if (!isWaiting()
        && admission.hasMajority()
        && metadata.getMetadata().nodes().values().stream()
            .allMatch(node -> node.getAddress().equals(admission.getAddress(node)))) {
      latest = latest.withAddresses(latest.address(), services.joinAddresses());
      saveLatest();
    }
  }

  boolean isSaving() {
    return isSaving;
  }

  Map<Integer, KnownDisk> getKnownDisks() {
    Map<Integer, KnownDisk> disks = new TreeMap<>();
    metadata.getMetadata().nodes().keySet().stream()
        .limit(MAX_ANNOUNCED_DISK_COUNT)
        .forEach(id -> disks.put(id, getKnownDisk(id)));
    disks.put(context.nodeId(), new KnownDisk(Long.MAX_VALUE, ownHistory));
    return disks;
  }

  /**
   * The disks of a copy can be from different times. So a start that this disk saw before it was
   * copied does not show that the peer's copy has had that start.
   */
  private KnownDisk getKnownDisk(int nodeId) {
    AddressHistory history = latest.getHistory(nodeId);
    long startCount = rollbackDetector.getStamp(nodeId).startCount();
    boolean isInherited = (hasMoved && isWaiting()) || latest.unseenIds().contains(nodeId);
    return new KnownDisk(
        isInherited ? Math.min(startCount, history.changeIds().lastKey()) : startCount, history);
  }

  @Override
  public void onConnected(int nodeId, String advertisedAddress) {
    context.sendMessage(
        nodeId, HistoryReport.TYPE, new HistoryReport(services.startId(), ownHistory));
  }

  private void setHistory(int nodeId, AddressHistory history) {
    if (!history.equals(latest.getHistory(nodeId)) || latest.unseenIds().contains(nodeId)) {
      latest = latest.withHistory(nodeId, history, metadata.getMetadata()::isRetired);
    }
  }

  private void saveLatest() {
    if (isSaving) {
      return;
    }
    if (latest.equals(durable)) {
      unsavedStartIds.forEach(rollbackDetector::acceptStart);
      unsavedStartIds.clear();
      return;
    }
    isSaving = true;
    StoredIncarnation unsaved = latest;
    context.writeToDisk(
        () -> unsaved.writeTo(services.storage().getStore()),
        saved -> {
          isSaving = false;
          durable = saved;
          boolean wasWaiting = isWaiting();
          admission.setIncarnationId(saved.id());
          if (wasWaiting) {
            onAdmitted.run();
          }
          saveLatest();
        });
  }
}
