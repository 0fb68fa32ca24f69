package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The requests that read, trim, delete and list streams, with their results. */
public final class StreamMessages {

  public static final RequestType<StreamName, ExplainResult> EXPLAIN =
      RequestType.of(
          MessageId.EXPLAIN,
          StreamName::read,
          StreamName::writeName,
          ExplainResult::read,
          ExplainResult::write);

  /** Reads a stream linearizably. */
  public static final RequestType<StreamName, StatResult> STAT =
      RequestType.of(
          MessageId.STAT,
          StreamName::read,
          StreamName::writeName,
          StatResult::read,
          StatResult::write);

  /** Like {@link #STAT}, without the cursors and the metadata. It needs format level 2. */
  public static final RequestType<StreamName, StatResult> STAT_OFFSETS =
      RequestType.of(
          MessageId.STAT_OFFSETS,
          StreamName::read,
          StreamName::writeName,
          StatResult::read,
          StatResult::write);

  /** Waits as a {@link #STAT} of each stream does. A {@link StatAt} of each follows. */
  public static final RequestType<List<StreamName>, SnapshotStart> START_SNAPSHOT =
      RequestType.of(
          MessageId.START_SNAPSHOT,
          input -> readList(input, StreamName::read),
          (names, output) -> writeList(output, names, StreamName::writeName),
          SnapshotStart::read,
          SnapshotStart::write);

  private StreamMessages() {}

  /** A stream's state, and its partition's clock. */
  public record StatResult(long clockMicros, StreamState state) {
    private static StatResult read(ByteBuf input) {
      return new StatResult(input.readLong(), StreamState.readCompact(input));
    }

    private void write(ByteBuf output) {
      state.write(output.writeLong(clockMicros));
    }
  }

  /** A timestamp that covers every change of a partition's streams so far, and its timeline. */
  public record SnapshotStart(long timestamp, long timelineId) {
    private static SnapshotStart read(ByteBuf input) {
      return new SnapshotStart(input.readLong(), Wire.readVarint(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(timestamp), timelineId);
    }
  }

  /**
   * Reads a stream at {@code timestamp}. The result is empty if the leader lacks that state, or has
   * left the timeline of its {@link SnapshotStart}.
   *
   * @param times timestamps, for each of which the result has the first offset at or after it
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record StatAt(StreamName name, long timestamp, long timelineId, long[] times) {
    public static final long ANY_TIMELINE = -1;

    public static final RequestType<StatAt, Optional<PastState>> TYPE =
        RequestType.of(
            MessageId.STAT_AT,
            StatAt::read,
            StatAt::write,
            PastState::readOptional,
            PastState::writeOptional);

    private static StatAt read(ByteBuf input) {
      return new StatAt(
          StreamName.read(input),
          input.readLong(),
          Wire.readVarint(input),
          Wire.readVarints(input));
    }

    private void write(ByteBuf output) {
      name.writeName(output);
      Wire.writeVarint(output.writeLong(timestamp), timelineId);
      Wire.writeVarints(output, times);
    }
  }

  /**
   * Like {@code stat}, but its result has no metadata, and only the cursors {@code cursorNames}. It
   * needs format level 2.
   */
  public record SelectedStatAt(StatAt stat, List<String> cursorNames) {
    public static final RequestType<SelectedStatAt, Optional<PastState>> TYPE =
        RequestType.of(
            MessageId.SELECTED_STAT_AT,
            SelectedStatAt::read,
            SelectedStatAt::write,
            PastState::readOptional,
            PastState::writeOptional);

    /** Returns {@code state} without its metadata, and with only the cursors {@code names}. */
    public static StreamState selectCursors(StreamState state, List<String> names) {
      if (state.cursors().isEmpty() && state.metadata().isEmpty()) {
        return state;
      }
      Map<String, Long> cursors = new TreeMap<>();
      for (String name : names) {
        cursors.compute(name, (_, _) -> state.cursors().get(name));
      }
      return state.withValues(cursors, StreamMetadata.EMPTY);
    }

    private static SelectedStatAt read(ByteBuf input) {
      return new SelectedStatAt(StatAt.read(input), readList(input, Wire::readString));
    }

    private void write(ByteBuf output) {
      stat.write(output);
      writeList(output, cursorNames, (name, buffer) -> Wire.writeString(buffer, name));
    }
  }

  /**
   * A stream's state at a snapshot's timestamp.
   *
   * @param unconfirmedTerm the leader's term, or 0 if a committed ceiling covers the timestamp
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record PastState(
      long unconfirmedTerm, StreamState state, HistoryBranch branch, long[] timeOffsets) {
    private static Optional<PastState> readOptional(ByteBuf input) {
      return input.isReadable() ? Optional.of(read(input)) : Optional.empty();
    }

    private static void writeOptional(Optional<PastState> result, ByteBuf output) {
      result.ifPresent(state -> state.write(output));
    }

    private static PastState read(ByteBuf input) {
      return new PastState(
          Wire.readVarint(input),
          StreamState.readCompact(input),
          HistoryBranch.read(input),
          Wire.readVarints(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, unconfirmedTerm);
      state.write(output);
      branch.write(output);
      Wire.writeVarints(output, timeOffsets);
    }
  }

  /**
   * Asks whether the leader of {@code term}, which proposes above {@code timestamp}, still leads.
   */
  public record ConfirmSnapshot(long timestamp, long term) {
    public static final RequestType<ConfirmSnapshot, Boolean> TYPE =
        RequestType.of(
            MessageId.CONFIRM_SNAPSHOT,
            ConfirmSnapshot::read,
            ConfirmSnapshot::write,
            ByteBuf::readBoolean,
            (isConfirmed, output) -> output.writeBoolean(isConfirmed));

    private static ConfirmSnapshot read(ByteBuf input) {
      return new ConfirmSnapshot(input.readLong(), Wire.readVarint(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(timestamp), term);
    }
  }

  /**
   * Deletes a stream above {@code seenTimestamp}, for a client that the tokens of {@code
   * tokenVersion} authorize.
   */
  public record Delete(StreamName name, long tokenVersion, long seenTimestamp) {
    public static final RequestType<Delete, StreamState> TYPE =
        RequestType.of(
            MessageId.DELETE, Delete::read, Delete::write, StreamState::read, StreamState::write);

    private static Delete read(ByteBuf input) {
      return new Delete(StreamName.read(input), Wire.readVarint(input), input.readLong());
    }

    private void write(ByteBuf output) {
      name.writeName(output);
      Wire.writeVarint(output, tokenVersion);
      output.writeLong(seenTimestamp);
    }
  }

  /**
   * Like {@code delete}, but fails with {@code STREAM_NOT_FOUND} if the stream has expired at or
   * above {@code listedOffset}. Its result has no cursors. It needs format level 2.
   */
  public record DeleteListed(Delete delete, long listedOffset) {
    public static final RequestType<DeleteListed, StreamState> TYPE =
        RequestType.of(
            MessageId.DELETE_LISTED,
            DeleteListed::read,
            DeleteListed::write,
            StreamState::read,
            StreamState::write);

    /** Returns true only for the form that stands for a plain {@link Delete}. */
    public boolean returnsCursors() {
      return listedOffset == Long.MAX_VALUE;
    }

    private static DeleteListed read(ByteBuf input) {
      return new DeleteListed(Delete.read(input), Wire.readVarint(input));
    }

    private void write(ByteBuf output) {
      delete.write(output);
      Wire.writeVarint(output, listedOffset);
    }
  }

  /** Trims the records below {@code offset}. The other fields are as in {@link Delete}. */
  public record Trim(StreamName name, long offset, long tokenVersion, long seenTimestamp) {
    public static final RequestType<Trim, StreamState> TYPE =
        RequestType.of(
            MessageId.TRIM, Trim::read, Trim::write, StreamState::read, StreamState::write);

    private static Trim read(ByteBuf input) {
      return new Trim(
          StreamName.read(input), Wire.readVarint(input), Wire.readVarint(input), input.readLong());
    }

    private void write(ByteBuf output) {
      name.writeName(output);
      Wire.writeVarint(output, offset);
      Wire.writeVarint(output, tokenVersion);
      output.writeLong(seenTimestamp);
    }
  }

  /** The leader's description of a stream, and the gateways that follow it. */
  public record ExplainResult(ObjectNode json, List<Subscriber> subscribers) {

    private static ExplainResult read(ByteBuf input) {
      return new ExplainResult(readJsonObject(input), readList(input, Subscriber::read));
    }

    private void write(ByteBuf output) {
      Wire.writeString(output, json.toString());
      writeList(output, subscribers, Subscriber::write);
    }
  }

  /** The loops of one node that follow a stream. */
  public record Subscriber(int nodeId, int loopMask) {

    private static Subscriber read(ByteBuf input) {
      return new Subscriber(Wire.readVarintAsInt(input), Wire.readVarintAsInt(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, nodeId);
      Wire.writeVarint(output, loopMask);
    }
  }

  private static ObjectNode readJsonObject(ByteBuf input) {
    try {
      if (JsonMapper.shared().readTree(Wire.readString(input)) instanceof ObjectNode object) {
        return object;
      }
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the JSON is invalid", e);
    }
    throw new MalformedMessageException("the JSON is not an object");
  }

  static <E> List<E> readList(ByteBuf input, Decoder<E> elementDecoder) {
    List<E> elements = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      elements.add(elementDecoder.read(input));
    }
    return elements;
  }

  static <E> void writeList(
      ByteBuf output, List<E> elements, BiConsumer<E, ByteBuf> elementEncoder) {
    Wire.writeVarint(output, elements.size());
    elements.forEach(element -> elementEncoder.accept(element, output));
  }
}
