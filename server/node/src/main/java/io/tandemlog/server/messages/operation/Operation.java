package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.StreamName;

/**
 * One change of a partition's state. A prepared transaction is named by its ordinal, the number
 * that the partition gave it. Times are encoded relative to {@code baseMicros}, the entry's time.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Operation
    permits Prepare,
        Operation.Fence,
        Operation.Decide,
        Operation.Release,
        Operation.Settle,
        Operation.Finish,
        Operation.AdvanceHorizon,
        Operation.AdvanceClock,
        Operation.Trim,
        Operation.Delete,
        Operation.SetRetention {
  int PREPARE_WITHOUT_DIGEST = 1;
  int FENCE = 2;
  int DECIDE = 3;
  int RELEASE = 4;
  int SETTLE = 5;
  int FINISH = 6;
  int ADVANCE_HORIZON = 7;
  int TRIM = 8;
  int DELETE = 9;
  int SET_RETENTION_WITHOUT_VERSION = 10;
  int PREPARE = 11;
  int SET_RETENTION = 12;
  int ADVANCE_CLOCK = 13;

  /** The vote or outcome that stands for an abort. Every timestamp is above it. */
  long ABORT = -1;

  int getType();

  /** Writes the fields, without the type. */
  void write(ByteBuf output, long baseMicros);

  static Operation read(int type, ByteBuf input, long baseMicros) {
    return switch (type) {
      case PREPARE -> Prepare.read(input, baseMicros);
      case PREPARE_WITHOUT_DIGEST -> Prepare.readWithoutDigest(input, baseMicros);
      case FENCE -> new Fence(TransactionId.read(input), input.readLong());
      case DECIDE -> new Decide(Wire.readVarint(input), Deltas.read(input, baseMicros));
      case RELEASE -> new Release(Wire.readVarint(input));
      case SETTLE -> new Settle(Wire.readVarint(input), Wire.readVarints(input));
      case FINISH -> Finish.read(input.readLong(), input);
      case ADVANCE_HORIZON -> new AdvanceHorizon(input.readLong());
      case ADVANCE_CLOCK -> new AdvanceClock(Deltas.read(input, baseMicros));
      case TRIM -> new Trim(StreamName.read(input), Wire.readVarint(input));
      case DELETE -> new Delete(StreamName.read(input));
      case SET_RETENTION_WITHOUT_VERSION -> new SetRetention(0, RetentionRule.read(input));
      case SET_RETENTION -> new SetRetention(Wire.readVarint(input), RetentionRule.read(input));
      default -> throw new IllegalStateException("unknown operation type " + type);
    };
  }

  /** A no vote for an id, unless the partition knows it already. */
  record Fence(TransactionId id, long submitMicros) implements Operation {
    @Override
    public int getType() {
      return FENCE;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      id.writeId(output);
      output.writeLong(submitMicros);
    }
  }

  /** The combined vote of all other partitions: their highest proposal, or {@link #ABORT}. */
  record Decide(long ordinal, long remoteVote) implements Operation {
    @Override
    public int getType() {
      return DECIDE;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Wire.writeVarint(output, ordinal);
      Deltas.write(output, remoteVote, baseMicros);
    }
  }

  /** Aborts a transaction if it still waits for its predecessor. */
  record Release(long ordinal) implements Operation {
    @Override
    public int getType() {
      return RELEASE;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Wire.writeVarint(output, ordinal);
    }
  }

  /** Every partition has published the transaction. Only the coordinator logs the offsets. */
  record Settle(long ordinal, long[] offsets) implements Operation {
    @Override
    public int getType() {
      return SETTLE;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Wire.writeVarint(output, ordinal);
      Wire.writeVarints(output, offsets);
    }
  }

  /** The client will never send a sequence below {@code bound} again, but for the exceptions. */
  record Finish(long clientId, long bound, long submitMicros, long[] exceptions)
      implements Operation {
    /** Reads the body of a FINISHED frame. */
    public static Finish read(long clientId, ByteBuf input) {
      return new Finish(
          clientId, Wire.readVarint(input), Wire.readLong(input), Wire.readVarints(input));
    }

    @Override
    public int getType() {
      return FINISH;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Wire.writeVarint(output.writeLong(clientId), bound);
      Wire.writeVarints(output.writeLong(submitMicros), exceptions);
    }
  }

  /** Ids that were first submitted before {@code horizonMicros} become obsolete. */
  record AdvanceHorizon(long horizonMicros) implements Operation {
    @Override
    public int getType() {
      return ADVANCE_HORIZON;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      output.writeLong(horizonMicros);
    }
  }

  /**
   * Every later proposal is above {@code timestamp}. Logs of format 2 may hold it; none is written.
   */
  record AdvanceClock(long timestamp) implements Operation {
    @Override
    public int getType() {
      return ADVANCE_CLOCK;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Deltas.write(output, timestamp, baseMicros);
    }
  }

  /** Raises a stream's first offset. */
  record Trim(StreamName name, long firstOffset) implements Operation {
    @Override
    public int getType() {
      return TRIM;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      name.writeName(output);
      Wire.writeVarint(output, firstOffset);
    }
  }

  /** Seals a stream, and trims all of it once its pending transactions have finished. */
  record Delete(StreamName name) implements Operation {
    @Override
    public int getType() {
      return DELETE;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      name.writeName(output);
    }
  }

  /**
   * Sets or removes a rule, unless the partition's rules have reached {@code version}. Version 0,
   * which release 0.1.0 keeps in a log of format 1, always applies. Logs of formats 1 and 2 may
   * hold it; none is written.
   */
  record SetRetention(long version, RetentionRule rule) implements Operation {
    @Override
    public int getType() {
      return SET_RETENTION;
    }

    @Override
    public void write(ByteBuf output, long baseMicros) {
      Wire.writeVarint(output, version);
      rule.write(output);
    }
  }
}
