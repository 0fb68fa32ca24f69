package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/**
 * A halted replica's request for an {@link AppliedReport}.
 *
 * @param disputedIndex a peer that has received this entry in a snapshot does not answer
 * @param needsSnapshot whether the sender instead asks its leader to replace it
 */
public record AppliedQuery(long disputedIndex, boolean needsSnapshot) {
  public static final MessageType<AppliedQuery> TYPE =
      MessageType.of(
          MessageId.APPLIED_QUERY, Lane.CONTROL, AppliedQuery::read, AppliedQuery::write);

  private static AppliedQuery read(ByteBuf input) {
    return new AppliedQuery(Wire.readVarint(input), input.readBoolean());
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, disputedIndex);
    output.writeBoolean(needsSnapshot);
  }
}
