package io.tandemlog.server.replication.api;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.PartitionSplitProto;
import io.tandemlog.server.replication.log.RaftCodec;

/**
 * The content of the entry that seals a group, and from which the logs of both children continue.
 *
 * @param base that entry's term and index, with the hash of the entry before it
 * @param configuration the first one of both children
 */
public record SplitPoint(PartitionSplit split, EntryDigest base, Configuration configuration) {
  public static SplitPoint read(ByteBuf input) {
    return new SplitPoint(
        PartitionSplit.fromProto(
            Protos.parse(PartitionSplitProto.parser(), Wire.readBytes(input), 0)),
        RaftCodec.readDigest(input),
        RaftCodec.readConfiguration(input));
  }

  public void write(ByteBuf output) {
    Wire.writeBytes(output, split.toProto().toByteArray());
    RaftCodec.writeDigest(output, base);
    RaftCodec.writeConfiguration(output, configuration);
  }
}
