package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.messages.FollowMessages.Tail;
import org.jspecify.annotations.Nullable;

/**
 * Asks a stream's leader to resolve a follow's start, and to check it against the client's history.
 *
 * @param startKind a {@link StartKind}
 * @param isResumed whether the client has seen exactly the records that {@code history} covers.
 *     Otherwise it has seen those below {@code startValue}, which an application may have combined
 *     with the history of another offset.
 * @param needsTail whether the result's tail must be linearizable
 * @param acceptsTrimmed whether the follow gets recently trimmed records
 */
public record StartFollow(
    StreamName name,
    int startKind,
    long startValue,
    String cursorName,
    boolean isResumed,
    boolean needsTail,
    boolean acceptsTrimmed,
    @Nullable HistoryToken history) {
  public static final RequestType<StartFollow, Result> TYPE =
      RequestType.of(
          MessageId.START_FOLLOW,
          StartFollow::read,
          StartFollow::write,
          Result::read,
          Result::write);

  /** The fields of FOLLOW_OPENED, and the stream's tail. */
  public record Result(long offset, RecordStamp stamp, HistoryToken history, Tail tail) {
    private static Result read(ByteBuf input) {
      return new Result(
          Wire.readVarint(input),
          RecordStamp.read(input),
          HistoryToken.read(input),
          Tail.read(input));
    }

    /** Writes the fields of FOLLOW_OPENED that follow {@code follow_id}. */
    public void writeOpened(ByteBuf output) {
      Wire.writeVarint(output, offset);
      stamp.write(output);
      history.write(output);
    }

    private void write(ByteBuf output) {
      writeOpened(output);
      tail.write(output);
    }
  }

  public StartFollow withLastRecords(long recordCount) {
    return new StartFollow(
        name, StartKind.LAST, recordCount, "", isResumed, needsTail, acceptsTrimmed, history);
  }

  private static StartFollow read(ByteBuf input) {
    StartFollow request =
        new StartFollow(
            StreamName.read(input),
            input.readUnsignedByte(),
            Wire.readVarint(input),
            Wire.readString(input),
            input.readBoolean(),
            input.readBoolean(),
            input.readBoolean(),
            input.readBoolean() ? HistoryToken.read(input) : null);
    if (request.startKind > (request.needsTail ? StartKind.TIME : StartKind.OFFSET)
        || request.startValue < 0) {
      throw new MalformedMessageException("invalid start in " + request);
    }
    return request;
  }

  private void write(ByteBuf output) {
    name.writeName(output);
    Wire.writeVarint(output.writeByte(startKind), startValue);
    Wire.writeString(output, cursorName);
    output.writeBoolean(isResumed).writeBoolean(needsTail).writeBoolean(acceptsTrimmed);
    output.writeBoolean(history != null);
    if (history != null) {
      history.write(output);
    }
  }
}
