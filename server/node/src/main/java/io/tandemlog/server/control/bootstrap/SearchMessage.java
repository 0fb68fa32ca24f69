package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/** The request or the answer of {@link JoinProtocol#SEARCH} between nodes that have a session. */
record SearchMessage(long callId, boolean isAnswer, Announcement announcement) {
  static final MessageType<SearchMessage> TYPE =
      MessageType.of(
          MessageId.MEMBER_SEARCH, Lane.CONTROL, SearchMessage::read, SearchMessage::write);

  private static SearchMessage read(ByteBuf input) {
    return new SearchMessage(input.readLong(), input.readBoolean(), Announcement.read(input));
  }

  private void write(ByteBuf output) {
    announcement.write(output.writeLong(callId).writeBoolean(isAnswer));
  }
}
