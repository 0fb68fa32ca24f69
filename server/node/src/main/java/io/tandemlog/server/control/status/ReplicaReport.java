package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.replication.ReplicaStatus;
import java.util.List;

/**
 * One replica's part of a status report.
 *
 * @param clockMicros a partition's clock at the replica's last applied entry
 * @param lag on a leader, how many committed entries its slowest member lacks
 * @param isCaughtUp on a leader, also that every member is caught up and no change is uncommitted
 */
public record ReplicaReport(
    int groupId,
    boolean isLeader,
    boolean isCaughtUp,
    boolean hasProof,
    boolean lacksEntries,
    long term,
    Configuration configuration,
    long lag,
    int inDoubtCount,
    long publishedCount,
    EntryId lastEntry,
    VoterState voterState,
    long clockMicros) {

  public static ReplicaReport fromStatus(
      ReplicaStatus status, int inDoubtCount, long publishedCount, long clockMicros) {
    boolean isCaughtUp =
        status.isActiveLeader() ? status.isConfigurationCommitted() : status.isCaughtUp();
    for (ReplicaStatus.Follower follower : status.followers()) {

      isCaughtUp &= follower.isCaughtUp();
    }
    return new ReplicaReport(
        status.groupId(),
        status.isActiveLeader(),
        isCaughtUp,
        status.hasProof(),
        status.lacksEntries(),
        status.term(),
        status.configuration(),
        status.computeLag(),
        inDoubtCount,
        publishedCount,
        new EntryId(status.lastTerm(), status.lastIndex()),
        status.voterState(),
        clockMicros);
  }

  static ReplicaReport read(ByteBuf input) {
    return new ReplicaReport(
        Wire.readVarintAsInt(input),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        Wire.readVarint(input),
        new Configuration(NodeIds.read(input), NodeIds.read(input)),
        Wire.readVarint(input),
        Wire.readVarintAsInt(input),
        Wire.readVarint(input),
        readEntryId(input),
        new VoterState(readEntryId(input), readEntryId(input)),
        Wire.readVarint(input));
  }

  private static EntryId readEntryId(ByteBuf input) {
    return new EntryId(Wire.readVarint(input), Wire.readVarint(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, groupId);
    output.writeBoolean(isLeader).writeBoolean(isCaughtUp).writeBoolean(hasProof);
    output.writeBoolean(lacksEntries);
    Wire.writeVarint(output, term);
    NodeIds.write(output, configuration.voters());
    NodeIds.write(output, configuration.learners());
    Wire.writeVarint(output, lag);
    Wire.writeVarint(output, inDoubtCount);
    Wire.writeVarint(output, publishedCount);
    for (EntryId entry : List.of(lastEntry, voterState.minCandidateEntry(), voterState.proof())) {
      Wire.writeVarint(output, entry.term());
      Wire.writeVarint(output, entry.index());
    }
    Wire.writeVarint(output, clockMicros);
  }
}
