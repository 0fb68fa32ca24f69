package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of subscriptions and live records. */
public final class FollowMessages {
  /** The result has one element for each of the body's. */
  public static final RequestType<List<Subscribe>, List<SubscribeResult>> SUBSCRIBE =
      RequestType.of(
          MessageId.SUBSCRIBE,
          input -> Decoder.readRemaining(input, Subscribe::read),
          (entries, output) -> entries.forEach(entry -> entry.write(output)),
          input -> Decoder.readRemaining(input, SubscribeResult::read),
          (results, output) -> results.forEach(result -> result.write(output)));

  private FollowMessages() {}

  /**
   * The end of a stream.
   *
   * @param closeVersion odd while the stream is closed, and higher after each change of that
   * @param isExpired whether the stream has expired, and has had no record since
   * @param epoch how often a recovery with data loss may have changed offsets that were delivered
   */
  public record Tail(
      long nextOffset,
      boolean isDeleted,
      int closeVersion,
      boolean isExpired,
      int epoch,
      long timelineId) {
    static Tail read(ByteBuf input) {
      return new Tail(
          Wire.readVarint(input),
          input.readBoolean(),
          Wire.readVarintAsInt(input),
          input.readBoolean(),
          Wire.readVarintAsInt(input),
          Wire.readVarint(input));
    }

    void write(ByteBuf output) {
      Wire.writeVarint(output, nextOffset);
      Wire.writeVarint(output.writeBoolean(isDeleted), closeVersion);
      Wire.writeVarint(output.writeBoolean(isExpired), epoch);
      Wire.writeVarint(output, timelineId);
    }
  }

  /**
   * Subscribes to one stream.
   *
   * @param position a history that ends where a follow resumes, or null
   */
  public record Subscribe(StreamName name, @Nullable HistoryToken position) {
    private static Subscribe read(ByteBuf input) {
      return new Subscribe(
          StreamName.read(input), input.readBoolean() ? HistoryToken.read(input) : null);
    }

    private void write(ByteBuf output) {
      name.writeName(output);
      output.writeBoolean(position != null);
      if (position != null) {
        position.write(output);
      }
    }
  }

  /**
   * A leader's answer for one stream.
   *
   * @param isAccepted false if the leader has no memory for the subscription, and pushes nothing
   * @param isPositionCurrent whether a follow can open at the position as it is. Otherwise only a
   *     {@link StartFollow} decides.
   */
  public record SubscribeResult(Tail tail, boolean isAccepted, boolean isPositionCurrent) {
    private static SubscribeResult read(ByteBuf input) {
      return new SubscribeResult(Tail.read(input), input.readBoolean(), input.readBoolean());
    }

    private void write(ByteBuf output) {
      tail.write(output);
      output.writeBoolean(isAccepted).writeBoolean(isPositionCurrent);
    }
  }

  /** Ends the subscription of one of the sender's loops. */
  public record Unsubscribe(int loopIndex, StreamName name) {
    public static final MessageType<Unsubscribe> TYPE =
        MessageType.of(MessageId.UNSUBSCRIBE, Lane.DELIVERY, Unsubscribe::read, Unsubscribe::write);

    private static Unsubscribe read(ByteBuf input) {
      return new Unsubscribe(MessageTargets.readLoopIndex(input), StreamName.read(input));
    }

    private void write(ByteBuf output) {
      name.writeName(output.writeByte(loopIndex));
    }
  }

  /**
   * Tells gateways that a stream has changed without a live record, at or before {@code
   * clockMicros}.
   */
  public record TailChange(int partitionId, StreamName name, long clockMicros, Tail tail) {
    public static final MessageType<TailChange> TYPE =
        MessageType.of(MessageId.TAIL, Lane.DELIVERY, TailChange::read, TailChange::write);

    private static TailChange read(ByteBuf input) {
      return new TailChange(
          Wire.readVarintAsInt(input), StreamName.read(input), input.readLong(), Tail.read(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, partitionId);
      name.writeName(output);
      tail.write(output.writeLong(clockMicros));
    }
  }

  /** Asks gateways about their follows of a stream. */
  public record LagQuery(int partitionId, StreamName name, int replyLoopIndex, long token) {
    public static final MessageType<LagQuery> TYPE =
        MessageType.of(MessageId.FOLLOW_LAG_QUERY, Lane.DELIVERY, LagQuery::read, LagQuery::write);

    private static LagQuery read(ByteBuf input) {
      return new LagQuery(
          Wire.readVarintAsInt(input),
          StreamName.read(input),
          MessageTargets.readLoopIndex(input),
          input.readLong());
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, partitionId);
      name.writeName(output);
      output.writeByte(replyLoopIndex).writeLong(token);
    }
  }

  /** Answers a {@link LagQuery}. */
  public record LagReport(long token, int followCount, int stalledCount, long lowestOffset) {
    public static final MessageType<LagReport> TYPE =
        MessageType.of(
            MessageId.FOLLOW_LAG_REPORT, Lane.DELIVERY, LagReport::read, LagReport::write);

    private static LagReport read(ByteBuf input) {
      return new LagReport(
          input.readLong(),
          Wire.readVarintAsInt(input),
          Wire.readVarintAsInt(input),
          Wire.readVarint(input));
    }

    private void write(ByteBuf output) {
      output.writeLong(token);
      Wire.writeVarint(output, followCount);
      Wire.writeVarint(output, stalledCount);
      Wire.writeVarint(output, lowestOffset);
    }
  }
}
