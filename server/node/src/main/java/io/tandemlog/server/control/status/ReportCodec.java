package io.tandemlog.server.control.status;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.disk.DiskReport;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.schema.ClockReportProto;
import io.tandemlog.server.kernel.schema.CounterProto;
import io.tandemlog.server.kernel.schema.DiskReportProto;
import io.tandemlog.server.kernel.schema.DiskUsageProto;
import io.tandemlog.server.kernel.schema.EntryIdProto;
import io.tandemlog.server.kernel.schema.LinkReportProto;
import io.tandemlog.server.kernel.schema.NodeReportProto;
import io.tandemlog.server.kernel.schema.ReplicaReportProto;
import io.tandemlog.server.kernel.schema.ScrubStatusProto;
import io.tandemlog.server.kernel.schema.TimelineStatusProto;
import io.tandemlog.server.kernel.schema.VoterStateProto;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.storage.DiskUsage;

/** Converts a {@link NodeReport} to and from its Protocol Buffers form. */
final class ReportCodec {
  private ReportCodec() {}

  static NodeReportProto encodeNode(NodeReport report, boolean includesCounters) {
    NodeReportProto.Builder proto =
        NodeReportProto.newBuilder()
            .setMetadataVersion(report.metadataVersion())
            .setStoredMetadataVersion(report.storedMetadataVersion())
            .setIsAcceptingWrites(report.isAcceptingWrites())
            .setUnroutedCount(report.unroutedCount())
            .setDisk(report.disk())
            .setMaxFormatLevel(report.maxFormatLevel())
            .setIsServing(report.isServing())
            .setUsage(
                DiskUsageProto.newBuilder()
                    .setUsedBytes(report.usage().usedBytes())
                    .setFreeBytes(report.usage().freeBytes())
                    .setWrittenBytes(report.usage().writtenBytes())
                    .setSyncCount(report.usage().syncCount())
                    .setHasForkFiles(report.usage().hasForkFiles()))
            .setContinuity(
                DiskReportProto.newBuilder()
                    .setStartId(report.continuity().startId())
                    .setIsOld(report.continuity().isOld())
                    .setHasContinuityMemory(report.continuity().hasContinuityMemory()))
            .setClock(
                ClockReportProto.newBuilder()
                    .setClusterMicros(report.clock().clusterMicros())
                    .setWallMicros(report.clock().wallMicros()))
            .setScrub(
                ScrubStatusProto.newBuilder()
                    .setState(report.scrub().state().name())
                    .setRemainingBytes(report.scrub().remainingBytes())
                    .setVerifiedAgeMillis(report.scrub().verifiedAgeMillis())
                    .setDamagedRecordCount(report.scrub().damagedRecordCount()))
            .setLinks(
                LinkReportProto.newBuilder()
                    .addAllRelayedIds(report.links().relayedIds())
                    .addAllUnreachableIds(report.links().unreachableIds())
                    .setIsRelayEnabled(report.links().isRelayEnabled()))
            .setAreTokensUnverified(report.areTokensUnverified())
            .setWindowSettings(report.windowSettings().toProto());
    NodeReport.LoopPart loops = report.loops();
    loops.replicas().forEach(replica -> proto.addReplicas(encodeReplica(replica)));
    loops
        .timelines()
        .forEach(
            (id, status) ->
                proto.addTimelines(
                    TimelineStatusProto.newBuilder().setPartitionId(id).setStatus(status.name())));
    if (includesCounters) {
      loops
          .counters()
          .forEach(
              (name, count) ->
                  proto.addCounters(CounterProto.newBuilder().setName(name).setCount(count)));
    }
    return proto.build();
  }

  static NodeReport decodeNode(NodeReportProto proto) {
    NodeReport.LoopPart loops = NodeReport.LoopPart.createEmpty();
    proto.getReplicasList().forEach(replica -> loops.replicas().add(decodeReplica(replica)));
    for (TimelineStatusProto timeline : proto.getTimelinesList()) {
      loops
          .timelines()
          .put(timeline.getPartitionId(), TimelineStatus.valueOf(timeline.getStatus()));
    }
    for (CounterProto counter : proto.getCountersList()) {
      loops.counters().put(counter.getName(), counter.getCount());
    }
    DiskUsageProto usage = proto.getUsage();
    DiskReportProto continuity = proto.getContinuity();
    ScrubStatusProto scrub = proto.getScrub();
    LinkReportProto links = proto.getLinks();
    return new NodeReport(
        proto.getMetadataVersion(),
        proto.getStoredMetadataVersion(),
        proto.getIsAcceptingWrites(),
        proto.getUnroutedCount(),
        proto.getDisk(),
        new DiskUsage(
            usage.getUsedBytes(),
            usage.getFreeBytes(),
            usage.getWrittenBytes(),
            usage.getSyncCount(),
            usage.getHasForkFiles()),
        loops,
        proto.getMaxFormatLevel(),
        proto.getIsServing(),
        new DiskReport(
            continuity.getStartId(), continuity.getIsOld(), continuity.getHasContinuityMemory()),
        new ClockReport(proto.getClock().getClusterMicros(), proto.getClock().getWallMicros()),
        new ScrubStatus(
            ScrubStatus.State.valueOf(scrub.getState()),
            scrub.getRemainingBytes(),
            scrub.getVerifiedAgeMillis(),
            scrub.getDamagedRecordCount()),
        new LinkReport(
            NodeIds.copyOf(links.getRelayedIdsList()),
            NodeIds.copyOf(links.getUnreachableIdsList()),
            links.getIsRelayEnabled()),
        Windows.fromProto(proto.getWindowSettings()),
        proto.getAreTokensUnverified());
  }

  static ReplicaReportProto encodeReplica(ReplicaReport replica) {
    ByteBuf configuration = Unpooled.buffer();
    RaftCodec.writeConfiguration(configuration, replica.configuration());
    VoterState voter = replica.voterState();
    return ReplicaReportProto.newBuilder()
        .setGroupId(replica.groupId())
        .setIsLeader(replica.isLeader())
        .setIsCaughtUp(replica.isCaughtUp())
        .setHasProof(replica.hasProof())
        .setLacksEntries(replica.lacksEntries())
        .setTerm(replica.term())
        .setLag(replica.lag())
        .setInDoubtCount(replica.inDoubtCount())
        .setPublishedCount(replica.publishedCount())
        .setClockMicros(replica.clockMicros())
        .setRebuildState(replica.rebuildState().name())
        .setRestartEntry(encodeEntryId(replica.restartEntry()))
        .setConfiguration(ByteString.copyFrom(configuration.nioBuffer()))
        .addAllLaggingIds(replica.laggingIds())
        .setVoterState(
            VoterStateProto.newBuilder()
                .setLastEntry(encodeEntryId(voter.lastEntry()))
                .setLastKnownEntry(encodeEntryId(voter.lastKnownEntry()))
                .setHasLostEntries(voter.hasLostEntries())
                .setProof(encodeEntryId(voter.proof()))
                .setDiskLoss(voter.diskLoss().name())
                .setTerm(voter.term())
                .addAllForkedMemberIds(voter.forkedMemberIds()))
        .build();
  }

  static ReplicaReport decodeReplica(ReplicaReportProto proto) {
    VoterStateProto voter = proto.getVoterState();
    return new ReplicaReport(
        proto.getGroupId(),
        proto.getIsLeader(),
        proto.getIsCaughtUp(),
        proto.getHasProof(),
        proto.getLacksEntries(),
        RebuildState.valueOf(proto.getRebuildState()),
        decodeEntryId(proto.getRestartEntry()),
        proto.getTerm(),
        RaftCodec.readConfiguration(Unpooled.wrappedBuffer(proto.getConfiguration().toByteArray())),
        proto.getLag(),
        NodeIds.copyOf(proto.getLaggingIdsList()),
        proto.getInDoubtCount(),
        proto.getPublishedCount(),
        new VoterState(
            decodeEntryId(voter.getLastEntry()),
            decodeEntryId(voter.getLastKnownEntry()),
            voter.getHasLostEntries(),
            decodeEntryId(voter.getProof()),
            EntryLoss.valueOf(voter.getDiskLoss()),
            voter.getTerm(),
            NodeIds.copyOf(voter.getForkedMemberIdsList())),
        proto.getClockMicros());
  }

  private static EntryIdProto encodeEntryId(EntryId id) {
    return EntryIdProto.newBuilder().setTerm(id.term()).setIndex(id.index()).build();
  }

  private static EntryId decodeEntryId(EntryIdProto proto) {
    return new EntryId(proto.getTerm(), proto.getIndex());
  }
}
