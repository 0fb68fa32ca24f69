package io.tandemlog.server.partition.timeline;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.partition.state.Timelines;
import java.util.List;

/** The messages of {@link TimelineVerifier}. */
final class TimelineMessages {
  private TimelineMessages() {}

  /** Goes to a replica, for the partitions whose timelines one loop verifies. */
  record Query(int replyLoopIndex, long round, List<Integer> partitionIds) {
    static final MessageType<Query> TYPE =
        MessageType.of(MessageId.TIMELINE_QUERY, Lane.DELIVERY, Query::read, Query::write);

    private static Query read(ByteBuf input) {
      return new Query(
          MessageTargets.readLoopIndex(input),
          input.readLong(),
          Decoder.readRemaining(input, Wire::readVarintAsInt));
    }

    private void write(ByteBuf output) {
      output.writeByte(replyLoopIndex).writeLong(round);
      partitionIds.forEach(id -> Wire.writeVarint(output, id));
    }
  }

  /** A leader's answer, with its dependencies on the partitions of the query. */
  record LeaderReport(
      long round,
      int partitionId,
      Timelines timelines,
      long lastEntryIndex,
      List<Dependency> dependencies) {
    static final MessageType<LeaderReport> TYPE =
        MessageType.of(
            MessageId.TIMELINE_REPORT, Lane.DELIVERY, LeaderReport::read, LeaderReport::write);

    private static LeaderReport read(ByteBuf input) {
      return new LeaderReport(
          input.readLong(),
          Wire.readVarintAsInt(input),
          Timelines.read(input),
          Wire.readVarint(input),
          Decoder.readRemaining(input, Dependency::read));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(round), partitionId);
      timelines.write(output);
      Wire.writeVarint(output, lastEntryIndex);
      dependencies.forEach(dependency -> dependency.write(output));
    }
  }

  /** The answer of a voter for which {@code Replica.isAwaitingUnprovenElection} holds. */
  record VoterReport(long round, int partitionId, int voterCount) {
    static final MessageType<VoterReport> TYPE =
        MessageType.of(
            MessageId.UNPROVEN_VOTER, Lane.DELIVERY, VoterReport::read, VoterReport::write);

    private static VoterReport read(ByteBuf input) {
      return new VoterReport(
          input.readLong(), Wire.readVarintAsInt(input), Wire.readVarintAsInt(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(round), partitionId);
      Wire.writeVarint(output, voterCount);
    }
  }
}
