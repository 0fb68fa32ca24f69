package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.Arrays;
import java.util.List;

/** The requests of a listing, with their results. */
@SuppressWarnings("ArrayRecordComponent")
public final class ListMessages {
  /** Reads a leader's clock linearizably. It covers everything that the partition has shown. */
  public static final RequestType<MessageType.Empty, Long> READ_CLOCK =
      RequestType.of(
          MessageId.READ_CLOCK,
          _ -> MessageType.Empty.BODY,
          (_, _) -> {},
          ByteBuf::readLong,
          (clockMicros, output) -> output.writeLong(clockMicros));

  private ListMessages() {}

  /** UTF-8 has no byte 0xFF, so the result is above every name with the prefix. */
  public static byte[] getEndName(byte[] prefix) {
    byte[] endName = Arrays.copyOf(prefix, prefix.length + 1);
    endName[prefix.length] = (byte) 0xFF;
    return endName;
  }

  /**
   * Lists up to {@code limit} streams from {@code startName} and below {@code endName}, as of
   * {@code timestamp}.
   */
  public record ListRange(byte[] startName, byte[] endName, int limit, long timestamp) {
    public static final RequestType<ListRange, ListResult> TYPE =
        RequestType.of(
            MessageId.LIST, ListRange::read, ListRange::write, ListResult::read, ListResult::write);

    private static ListRange read(ByteBuf input) {
      return new ListRange(
          Wire.readBytes(input),
          Wire.readBytes(input),
          Wire.readVarintAsInt(input),
          input.readLong());
    }

    private void write(ByteBuf output) {
      Wire.writeBytes(output, startName);
      Wire.writeBytes(output, endName);
      Wire.writeVarint(output, limit);
      output.writeLong(timestamp);
    }
  }

  /**
   * A page of a name watch, which does not wait for a transaction that stays in doubt. It needs
   * format level 2.
   *
   * @param listsStarts whether the result has start offsets in place of first offsets
   */
  public record ListWatched(ListRange range, boolean listsStarts) {
    public static final RequestType<ListWatched, ListResult> TYPE =
        RequestType.of(
            MessageId.LIST_WATCHED,
            ListWatched::read,
            ListWatched::write,
            ListResult::read,
            ListResult::write);

    private static ListWatched read(ByteBuf input) {
      return new ListWatched(ListRange.read(input), input.readBoolean());
    }

    private void write(ByteBuf output) {
      range.write(output);
      output.writeBoolean(listsStarts);
    }
  }

  /**
   * Lists the streams whose last expiry is above {@code afterTimestamp}, and has ended records that
   * the cursor {@code cursorName} had not passed. Both offsets of an entry are the next offset at
   * that expiry. It needs format level 2.
   */
  public record ListExpired(ListRange range, String cursorName, long afterTimestamp) {
    public static final RequestType<ListExpired, ListResult> TYPE =
        RequestType.of(
            MessageId.LIST_EXPIRED,
            ListExpired::read,
            ListExpired::write,
            ListResult::read,
            ListResult::write);

    private static ListExpired read(ByteBuf input) {
      return new ListExpired(ListRange.read(input), Wire.readString(input), input.readLong());
    }

    private void write(ByteBuf output) {
      range.write(output);
      Wire.writeString(output, cursorName);
      output.writeLong(afterTimestamp);
    }
  }

  /**
   * The streams at the start of a {@link ListRange}.
   *
   * @param resumeName the start of the rest of the range, or empty if {@code entries} covers it all
   * @param isExact false if a trim or a delete above the range's timestamp may show
   * @param unconfirmedTerm as in {@link StreamMessages.PastState}
   * @param branch that of the partition, with history version 0
   */
  public record ListResult(
      List<ListEntry> entries,
      byte[] resumeName,
      boolean isExact,
      long unconfirmedTerm,
      HistoryBranch branch) {
    private static ListResult read(ByteBuf input) {
      return new ListResult(
          StreamMessages.readList(input, ListEntry::read),
          Wire.readBytes(input),
          input.readBoolean(),
          Wire.readVarint(input),
          HistoryBranch.read(input));
    }

    private void write(ByteBuf output) {
      StreamMessages.writeList(output, entries, ListEntry::write);
      Wire.writeBytes(output, resumeName);
      Wire.writeVarint(output.writeBoolean(isExact), unconfirmedTerm);
      branch.write(output);
    }
  }

  /** One listed stream. */
  public record ListEntry(byte[] name, long firstOffset, long nextOffset) {
    static ListEntry read(ByteBuf input) {
      return new ListEntry(Wire.readBytes(input), Wire.readVarint(input), Wire.readVarint(input));
    }

    public void write(ByteBuf output) {
      Wire.writeBytes(output, name);
      Wire.writeVarint(output, firstOffset);
      Wire.writeVarint(output, nextOffset);
    }
  }
}
