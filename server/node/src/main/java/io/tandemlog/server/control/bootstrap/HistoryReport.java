package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/** The sender's address history as of its start {@code startId}. Sent in each new session. */
record HistoryReport(long startId, AddressHistory history) {
  static final MessageType<HistoryReport> TYPE =
      MessageType.of(
          MessageId.ADDRESS_HISTORY, Lane.CONTROL, HistoryReport::read, HistoryReport::write);

  private static HistoryReport read(ByteBuf input) {
    return new HistoryReport(input.readLong(), AddressHistory.read(input));
  }

  private void write(ByteBuf output) {
    history.write(output.writeLong(startId));
  }
}
