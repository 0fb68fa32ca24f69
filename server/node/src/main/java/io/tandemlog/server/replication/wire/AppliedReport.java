package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.replication.log.RaftCodec;

/** Tells a halted replica how far a peer with a running state machine has applied the log. */
public record AppliedReport(long appliedIndex, Configuration configuration) {

  public static final MessageType<AppliedReport> TYPE =
      MessageType.of(
          MessageId.APPLIED_REPORT, Lane.CONTROL, AppliedReport::read, AppliedReport::write);

  private static AppliedReport read(ByteBuf input) {
    return new AppliedReport(Wire.readVarint(input), RaftCodec.readConfiguration(input));
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, appliedIndex);
    RaftCodec.writeConfiguration(output, configuration);
  }
}
