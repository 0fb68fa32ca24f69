package io.tandemlog.server.partition.upgrade;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The decoded operations section of an old entry: {@code cluster_micros:i64 clock_floor:i64}, and
 * then operations of {@code type:u8 fields}.
 */
final class LegacyEntry {
  private static final int PREPARE_WITHOUT_DIGEST = 1;
  private static final int FENCE = 2;
  private static final int DECIDE = 3;
  private static final int RELEASE = 4;
  private static final int SETTLE = 5;
  private static final int FINISH = 6;
  private static final int ADVANCE_HORIZON = 7;
  private static final int TRIM = 8;
  private static final int DELETE = 9;
  private static final int SET_RETENTION_WITHOUT_VERSION = 10;
  private static final int PREPARE = 11;
  private static final int SET_RETENTION = 12;
  private static final int ADVANCE_CLOCK = 13;

  /** The streams that the operations name, each with whether they need its cursors. */
  final Map<StreamName, Boolean> usedStreams = new HashMap<>();

  private final LegacyExecutor executor;
  private final List<Runnable> operations = new ArrayList<>();
  private final long clusterMicros;
  private final long clockFloor;
  private long nextPayloadPosition;

  LegacyEntry(LegacyExecutor executor, byte[] encoded, long payloadPosition) {
    this.executor = executor;
    nextPayloadPosition = payloadPosition;
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    clusterMicros = input.readLong();
    clockFloor = input.readLong();
    while (input.isReadable()) {
      operations.add(readOperation(input.readByte(), input));
    }
  }

  /** The first byte is the highest of a time in microseconds, so it is 0 until the year 4253. */
  static boolean hasLegacyFormat(byte[] encoded) {
    return encoded[0] == 0;
  }

  /** Executes the operations. {@link #usedStreams} must be loaded. */
  void executeOperations() {
    executor.raiseClock(clockFloor);
    executor.conditions.startEntry(clusterMicros);
    operations.forEach(Runnable::run);
  }

  private Runnable readOperation(int type, ByteBuf input) {
    return switch (type) {
      case PREPARE, PREPARE_WITHOUT_DIGEST -> {
        LegacyPrepare prepare = LegacyPrepare.read(input, clusterMicros, type == PREPARE);
        prepare.writes().forEach(write -> addUsedStream(write.name(), write.hasConditions()));
        long payloadPosition = nextPayloadPosition;
        nextPayloadPosition += prepare.getPayloadBytes();
        yield () -> executor.applyPrepare(prepare, payloadPosition);
      }
      case FENCE -> {
        TransactionId id = TransactionId.read(input);
        long submitMicros = input.readLong();
        yield () -> executor.applyFence(id, submitMicros);
      }
      case DECIDE -> {
        long ordinal = Wire.readVarint(input);
        long remoteVote = Deltas.read(input, clusterMicros);
        yield () -> executor.applyDecide(ordinal, remoteVote);
      }
      case RELEASE -> {
        long ordinal = Wire.readVarint(input);
        yield () -> executor.applyRelease(ordinal);
      }
      case SETTLE -> {
        long ordinal = Wire.readVarint(input);
        long[] offsets = Wire.readVarints(input);
        yield () -> executor.applySettle(ordinal, offsets);
      }
      case FINISH -> {
        Finish finish = Finish.readFrame(input.readLong(), input);
        yield () -> executor.table.applyFinish(finish);
      }
      case ADVANCE_HORIZON -> {
        long horizonMicros = input.readLong();
        yield () -> executor.table.advanceHorizon(horizonMicros);
      }
      case ADVANCE_CLOCK -> {
        long timestamp = Deltas.read(input, clusterMicros);
        yield () -> executor.raiseClock(timestamp);
      }
      case TRIM -> {
        StreamName name = readStreamName(input);
        long firstOffset = Wire.readVarint(input);
        yield () -> executor.editor.trimStream(name, firstOffset);
      }
      case DELETE -> {
        StreamName name = readStreamName(input);
        yield () -> executor.editor.deleteStream(name);
      }
      case SET_RETENTION, SET_RETENTION_WITHOUT_VERSION -> {
        long version = type == SET_RETENTION ? Wire.readVarint(input) : 0;
        RetentionRule rule = RetentionRule.read(input);
        yield () -> executor.applyRetention(version, rule);
      }
      default -> throw new IllegalStateException("unknown operation type " + type);
    };
  }

  private StreamName readStreamName(ByteBuf input) {
    StreamName name = StreamName.read(input);
    addUsedStream(name, /* needsCursors= */ false);
    return name;
  }

  private void addUsedStream(StreamName name, boolean needsCursors) {
    usedStreams.merge(name, needsCursors, Boolean::logicalOr);
  }
}
