package io.tandemlog.server.control.controller;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.SplitHistory;
import io.tandemlog.server.control.placement.NodeHealth;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.security.TokenRecord;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the controller's Raft group. Runs on loop 0.
 *
 * <p>The leader collects requests, has a worker compute a {@link Plan} from them, and logs its
 * delta. One plan or delta is outstanding at a time. Requests are idempotent and unanswered: a
 * requester repeats its own until the metadata shows the effect.
 */
public final class Controller implements StateMachine {
  private static final int MAX_PENDING_EDITS = 4096;
  private static final long SLOW_SPLIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Replica replica;
  private final Environment environment;
  private final Map<String, Consumer<MetadataEditor>> pendingEdits = new LinkedHashMap<>();

  /**
   * By the parent of a pending split, the nodes that have sent this leader a {@link SplitReport}.
   */
  private final Map<Integer, IntSet> splitReporterIds = new HashMap<>();

  /** By the parent of a pending split, when this node has first planned beside it. */
  private final Map<Integer, Long> splitStartNanos = new HashMap<>();

  private ClusterMetadata metadata;
  private boolean isLeader;
  private boolean isLogUnchecked;
  private boolean isProposalOutstanding;
  private boolean isPlanning;

  /** Identifies the current leadership. */
  private long leaderStopCount;

  /** The inputs of the last plan, if it changed nothing. */
  private Plan.@Nullable Inputs convergedInputs;

  /** What the controller needs from the node that it runs on. */
  public interface Environment extends NodeHealth {
    /** Returns this node's copy of the metadata. */
    ClusterMetadata getKnownMetadata();

    NodeLoop getLoop();

    void onOpened(Controller controller);

    void onCommitted(ClusterMetadata metadata, boolean isLeader);
  }

  Controller(Replica replica, Environment environment, ClusterMetadata metadata) {
    this.replica = replica;
    this.environment = environment;
    this.metadata = metadata;
  }

  /** Returns whether this is the active leader and {@link #getMetadata} is current. */
  public boolean isActive() {
    return isLeader && metadata.version() > 0;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Passes metadata that includes every change committed before this call to {@code consumer},
   * unless this leadership ends first. Requires {@link #isActive}.
   */
  public void readMetadata(Consumer<ClusterMetadata> consumer) {
    replica.confirmLeadership(() -> consumer.accept(metadata));
  }

  /** Admits a disk that was just seen to answer at its address. */
  public void addNode(NodeDescription description) {
    addEdit("add " + description.address(), editor -> editor.addNode(description));
  }

  /** Records that the node runs. A displaced disk must just have answered at its address. */
  public void confirmNode(int nodeId, NodeDescription description) {
    addEdit("confirm " + nodeId, editor -> editor.confirmNode(nodeId, description));
  }

  /**
   * Sets the state if the node's record still has {@code recordVersion}, so that a delayed or
   * repeated request cannot undo a later one. The requester's capacity check has not seen
   * concurrent requests, so it is repeated here.
   */
  public void setNodeState(int nodeId, long recordVersion, NodeState state) {
    addEdit(
        "state " + nodeId + " " + recordVersion,
        editor -> {
          NodeRecord current = editor.getResult().getNode(nodeId);
          if (current != null
              && current.version() == recordVersion
              && editor.getResult().findCapacityError(current, state) == null) {
            editor.setNodeState(nodeId, state);
          }
          if (state == NodeState.REMOVING && recordVersion == 0) {
            editor.forgetLostAddress(nodeId);
          }
        });
  }

  /** Creates or revokes a token, unless the change conflicts with the table. */
  public void changeToken(TokenRecord change) {
    addEdit("token " + change.hash(), editor -> editor.changeToken(change));
  }

  /** Suspends all tokens, if the metadata still has {@code baseVersion}. */
  public void suspendTokens(long baseVersion) {
    if (metadata.version() == baseVersion) {
      addEdit("suspend", editor -> editor.suspendTokensOf(baseVersion));
    }
  }

  /** See {@link MetadataEditor#confirmTokens}. */
  public void confirmTokens(Set<String> names, long plannedVersion) {
    addEdit("confirm tokens " + names, editor -> editor.confirmTokens(names, plannedVersion));
  }

  /** Replaces the retention policy if it still equals {@code expected}. */
  public void replaceRetention(RetentionPolicy expected, RetentionPolicy replacement) {
    addEdit(
        "retention " + replacement.version(),
        editor -> editor.replaceRetention(expected, replacement));
  }

  /** Replaces the window policy if it still equals {@code expected}. */
  public void replaceWindows(WindowPolicy expected, WindowPolicy replacement) {
    addEdit(
        "windows " + replacement.version(), editor -> editor.replaceWindows(expected, replacement));
  }

  void commitArchiveId(ArchiveId id) {
    addEdit("archive id", editor -> editor.setArchiveId(id));
  }

  void replaceHashRule(HashRule expected, HashRule replacement) {
    addEdit("hash rule", editor -> editor.replaceHashRule(expected, replacement));
  }

  /** Retires nodes whose data is gone for good. */
  public void declareLost(List<Integer> nodeIds) {
    addEdit("lost " + nodeIds, editor -> editor.retireNodes(nodeIds));
  }

  /** Raises the level, unless a node has joined since the requester checked the members. */
  public void raiseFormatLevel(int formatLevel, int nextNodeId) {
    addEdit(
        "format",
        editor -> {
          if (editor.getResult().nextNodeId() == nextNodeId) {
            editor.raiseFormatLevel(formatLevel);
          }
        });
  }

  public void finishMove(int groupId, long placementVersion) {
    addEdit("finish " + groupId, editor -> editor.finishMove(groupId, placementVersion));
  }

  public void startSplit(int partitionId) {
    addEdit("split " + partitionId, editor -> editor.startSplit(partitionId));
  }

  /** Adds the splits that only the node has, and sends all splits to every node again. */
  void mergeSplits(int nodeId, SplitHistory history) {
    addEdit(
        "merge splits " + nodeId,
        editor -> {
          editor.addSplits(history);
          editor.renewSplits();
        });
  }

  void onSplitReport(int nodeId, SplitReport report) {
    int parentId = report.parentId();
    if (metadata.partitions().getSplits().findSplit(parentId) == null) {
      startSplit(parentId);
    } else if (metadata.partitions().containsId(parentId)) {
      IntSet reporterIds = splitReporterIds.computeIfAbsent(parentId, _ -> new IntArraySet());
      reporterIds.add(nodeId);
      if (report.canFinish(reporterIds, metadata, environment)) {
        addEdit("finish split " + parentId, editor -> editor.finishSplit(parentId));
      }
    }
  }

  /** Plans and then proposes the pending requests and the next moves, if there are any. */
  public void proposeChanges() {
    if (!isLeader || isPlanning || isProposalOutstanding) {
      return;
    }
    if (metadata.version() == 0) {
      // The log is new, so the latest version is that of the formation or of a recovery.
      proposeDelta(environment.getKnownMetadata().encodeDelta(0));
      return;
    }
    ClusterMetadata known = environment.getKnownMetadata();
    Plan.Inputs inputs =
        new Plan.Inputs(
            metadata,
            isLogUnchecked || known.version() > metadata.version() ? known : null,
            List.copyOf(pendingEdits.values()),
            HealthSnapshot.copyOf(environment, metadata, findSlowSplits()));
    if (!isConverged(inputs)) {
      pendingEdits.clear();
      startPlan(inputs);
    }
  }

  @Override
  public boolean apply(long index, byte[] operations, long payloadPosition) {
    ClusterMetadata next = metadata.applyDelta(operations);
    if (next == null) {
      throw new IllegalStateException(
          "controller entry " + index + " does not follow metadata version " + metadata.version());
    }
    metadata = next;
    splitReporterIds.keySet().removeIf(id -> !next.containsGroup(id));
    splitStartNanos.keySet().removeIf(id -> !next.containsGroup(id));
    isProposalOutstanding = false;
    environment.onCommitted(metadata, isLeader);
    return true;
  }

  @Override
  public void onLeaderStart() {
    isLeader = true;
    isLogUnchecked = true;
    isProposalOutstanding = false;
  }

  @Override
  public void onLeaderStop() {
    isLeader = false;
    leaderStopCount++;
    splitReporterIds.clear();
    pendingEdits.clear();
  }

  @Override
  public void onProposeReady() {
    // The next periodic call of proposeChanges retries.
  }

  @Override
  public Checkpoint startCheckpoint() {
    return ControllerStorage.createCheckpoint(metadata);
  }

  @Override
  public void close() {
    onLeaderStop();
  }

  private void addEdit(String key, Consumer<MetadataEditor> edit) {
    if (isActive() && pendingEdits.size() < MAX_PENDING_EDITS) {
      pendingEdits.put(key, edit);
    }
  }

  private IntSet findSlowSplits() {
    long nowNanos = environment.getLoop().getNanos();
    IntSet parentIds = new IntArraySet();
    for (PartitionSplit split : metadata.partitions().listPendingSplits()) {
      long startNanos = splitStartNanos.computeIfAbsent(split.parentId(), _ -> nowNanos);
      if (nowNanos - startNanos >= SLOW_SPLIT_NANOS) {
        parentIds.add(split.parentId());
      }
    }
    return parentIds;
  }

  private boolean isConverged(Plan.Inputs inputs) {
    return convergedInputs != null
        && inputs.known() == null
        && inputs.edits().isEmpty()
        && inputs.base().version() == convergedInputs.base().version()
        && inputs.health().equals(convergedInputs.health());
  }

  private void startPlan(Plan.Inputs inputs) {
    long expectedStopCount = leaderStopCount;
    long expectedKnownVersion = environment.getKnownMetadata().version();
    isPlanning = true;
    environment
        .getLoop()
        .runComputation(
            () -> Plan.computePlan(inputs),
            plan -> {
              isPlanning = false;
              if (leaderStopCount == expectedStopCount
                  && metadata.version() == inputs.base().version()
                  && environment.getKnownMetadata().version() == expectedKnownVersion) {
                proposePlan(inputs, plan);
              }
            });
  }

  private void proposePlan(Plan.Inputs inputs, Plan plan) {
    HealthSnapshot health = HealthSnapshot.copyOf(environment, metadata, findSlowSplits());
    byte[] delta = plan.getDelta(health);
    if (delta != null) {
      proposeDelta(delta);
    }
    // A refused proposal may have held lost changes, so the next plan compares again.
    isLogUnchecked &= delta != null && !isProposalOutstanding;
    convergedInputs = delta == null && health.equals(inputs.health()) ? inputs : null;
  }

  private void proposeDelta(byte[] delta) {
    isProposalOutstanding = replica.propose(Unpooled.wrappedBuffer(delta), Unpooled.EMPTY_BUFFER);
  }
}
