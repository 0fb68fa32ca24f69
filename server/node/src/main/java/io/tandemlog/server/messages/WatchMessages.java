package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import java.util.List;

/** The messages by which a gateway polls a partition's leader for the names of new streams. */
@SuppressWarnings("ArrayRecordComponent")
public final class WatchMessages {
  /** The cursor of a watch's first poll. No result has it. */
  public static final long NO_CURSOR = 0;

  /** Ends the registration with this {@link NamePoll#watchKey}. */
  public static final MessageType<Long> UNWATCH =
      MessageType.of(
          MessageId.UNWATCH_NAMES,
          Lane.DELIVERY,
          ByteBuf::readLong,
          (watchKey, output) -> output.writeLong(watchKey));

  private WatchMessages() {}

  /**
   * Waits for new streams with {@code prefix}.
   *
   * @param watchKey identifies the registration among those of the sending node
   * @param cursor that of the previous result
   */
  public record NamePoll(long watchKey, long cursor, byte[] prefix) {
    public static final RequestType<NamePoll, NamePollResult> TYPE =
        RequestType.of(
            MessageId.WATCH_NAMES,
            NamePoll::read,
            NamePoll::write,
            NamePollResult::read,
            NamePollResult::write);

    private static NamePoll read(ByteBuf input) {
      return new NamePoll(input.readLong(), input.readLong(), Wire.readBytes(input));
    }

    private void write(ByteBuf output) {
      Wire.writeBytes(output.writeLong(watchKey).writeLong(cursor), prefix);
    }
  }

  /**
   * The streams that have got their first record since the result with the poll's cursor.
   *
   * <p>Without {@code entries} the leader did not know that cursor, and has started a new
   * registration. A listing at {@code timestamp} then has every stream that it will not announce.
   */
  public record NamePollResult(long cursor, long timestamp, List<ListEntry> entries) {
    private static NamePollResult read(ByteBuf input) {
      return new NamePollResult(
          input.readLong(), input.readLong(), StreamMessages.readList(input, ListEntry::read));
    }

    private void write(ByteBuf output) {
      output.writeLong(cursor).writeLong(timestamp);
      StreamMessages.writeList(output, entries, ListEntry::write);
    }
  }
}
