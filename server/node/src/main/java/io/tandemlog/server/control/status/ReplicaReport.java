package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.log.RaftCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * One replica's part of a status report.
 *
 * @param restartEntry the last entry that a restart from this halted replica would keep, or none
 * @param clockMicros a partition's clock at the replica's last applied entry
 * @param isRestoring whether a restore of a backup has started in the partition, and not finished
 * @param lag on a leader, how many committed entries its slowest member lacks
 * @param laggingIds on a leader, the members that it does not count as caught up
 * @param isCaughtUp on a leader, also that every member is caught up and no change is uncommitted
 */
public record ReplicaReport(
    int groupId,
    boolean isLeader,
    boolean isCaughtUp,
    boolean hasProof,
    boolean lacksEntries,
    RebuildState rebuildState,
    EntryId restartEntry,
    long term,
    Configuration configuration,
    long lag,
    IntList laggingIds,
    int inDoubtCount,
    long publishedCount,
    VoterState voterState,
    long clockMicros,
    boolean isRestoring) {

  /** In the order of their values on the wire. */
  private static final List<RebuildState> REBUILD_STATES = List.of(RebuildState.values());

  public static ReplicaReport fromStatus(
      ReplicaStatus status,
      int inDoubtCount,
      long publishedCount,
      long clockMicros,
      boolean isRestoring) {
    boolean isCaughtUp =
        status.isActiveLeader() ? status.isConfigurationCommitted() : status.isCaughtUp();
    IntList laggingIds = new IntArrayList();
    for (ReplicaStatus.Follower follower : status.followers()) {
      if (!follower.isCaughtUp()) {
        laggingIds.add(follower.nodeId());
      }
    }
    return new ReplicaReport(
        status.groupId(),
        status.isActiveLeader(),
        isCaughtUp && laggingIds.isEmpty(),
        status.hasProof(),
        status.lacksEntries(),
        status.rebuildState(),
        status.restartPoint().lastEntry(),
        status.term(),
        status.configuration(),
        status.computeLag(),
        laggingIds,
        inDoubtCount,
        publishedCount,
        status.voterState(),
        Math.max(clockMicros, status.restartPoint().timestamp()),
        isRestoring);
  }

  public boolean isHalted() {
    return rebuildState == RebuildState.HALTED;
  }

  /** See {@link ReplicaStatus#isIntact}. */
  boolean isIntact() {
    return hasProof && !lacksEntries && !isHalted();
  }

  public EntryId getLastEntry() {
    return voterState.lastEntry();
  }

  static ReplicaReport read(ByteBuf input) {
    return new ReplicaReport(
        Wire.readVarintAsInt(input),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        REBUILD_STATES.get(input.readUnsignedByte()),
        RaftCodec.readEntryId(input),
        Wire.readVarint(input),
        RaftCodec.readConfiguration(input),
        Wire.readVarint(input),
        NodeIds.read(input),
        Wire.readVarintAsInt(input),
        Wire.readVarint(input),
        new VoterState(
            RaftCodec.readEntryId(input),
            RaftCodec.readEntryId(input),
            input.readBoolean(),
            RaftCodec.readEntryId(input),
            RaftCodec.readLoss(input),
            Wire.readVarint(input),
            NodeIds.read(input)),
        Wire.readVarint(input),
        input.readBoolean());
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, groupId);
    output.writeBoolean(isLeader).writeBoolean(isCaughtUp).writeBoolean(hasProof);
    output.writeBoolean(lacksEntries).writeByte(REBUILD_STATES.indexOf(rebuildState));
    RaftCodec.writeEntryId(output, restartEntry);
    Wire.writeVarint(output, term);
    RaftCodec.writeConfiguration(output, configuration);
    Wire.writeVarint(output, lag);
    NodeIds.write(output, laggingIds);
    Wire.writeVarint(output, inDoubtCount);
    Wire.writeVarint(output, publishedCount);
    RaftCodec.writeEntryId(output, voterState.lastEntry());
    RaftCodec.writeEntryId(output, voterState.lastKnownEntry());
    RaftCodec.writeEntryId(output.writeBoolean(voterState.hasLostEntries()), voterState.proof());
    Wire.writeVarint(
        output.writeByte(RaftCodec.encodeLoss(voterState.diskLoss())), voterState.term());
    NodeIds.write(output, voterState.forkedMemberIds());
    Wire.writeVarint(output, clockMicros);
    output.writeBoolean(isRestoring);
  }
}
