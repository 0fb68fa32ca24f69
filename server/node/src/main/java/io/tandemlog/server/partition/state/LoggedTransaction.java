package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.Vote;
import java.util.Arrays;

/**
 * What the committed rows say of one live transaction. A new leader rebuilds its overlay from it.
 */
public final class LoggedTransaction {
  private final Prepare prepare;
  private final long proposal;

  /** By write index. The encoding has an element even without a write. */
  final long[] offsets;

  private int recoveryNumber;
  long outcome = Vote.UNDECIDED;
  private AbortReason abortReason = AbortReason.UNKNOWN;
  private boolean hasKeyRow;

  LoggedTransaction(byte[] encodedPrepare, long proposal, int recoveryNumber) {
    this.proposal = proposal;
    this.recoveryNumber = recoveryNumber;
    prepare = new Prepare(new ArrayReader(encodedPrepare, 0));
    offsets = new long[Math.max(1, prepare.writeCount)];
    Arrays.fill(offsets, PendingWrite.UNPUBLISHED);
  }

  static LoggedTransaction read(ByteBuf input) {
    LoggedTransaction transaction =
        new LoggedTransaction(Wire.readBytes(input), input.readLong(), 0);
    transaction.setVote(Vote.read(input));
    transaction.hasKeyRow = input.readBoolean();
    Arrays.setAll(transaction.offsets, _ -> input.readLong());
    return transaction;
  }

  void write(ByteBuf output) {
    Wire.writeBytes(output, prepare.getEncoded());
    new Vote(outcome, recoveryNumber, 0, Vote.NO_OFFSETS, abortReason)
        .write(output.writeLong(proposal));
    output.writeBoolean(hasKeyRow);
    for (long offset : offsets) {
      output.writeLong(offset);
    }
  }

  public Prepare getPrepare() {
    return prepare;
  }

  public long getProposal() {
    return proposal;
  }

  /** Returns the number under which the PREPARE was logged, or {@link Vote#MIXED}. */
  public int getRecoveryNumber() {
    return recoveryNumber;
  }

  /**
   * Returns the commit timestamp, {@link Vote#ABORT}, or {@link Vote#UNDECIDED} if no row has it.
   */
  public long getOutcome() {
    return outcome;
  }

  public AbortReason getAbortReason() {
    return abortReason;
  }

  public boolean hasKeyRow() {
    return hasKeyRow;
  }

  /** Returns the offset of a write, or {@link PendingWrite#UNPUBLISHED}. */
  public long getOffset(int writeIndex) {
    return offsets[writeIndex];
  }

  boolean needsPayload() {
    for (int i = 0; i < prepare.writeCount; i++) {
      if (offsets[i] == PendingWrite.UNPUBLISHED) {
        return outcome != Vote.ABORT;
      }
    }
    return false;
  }

  /** Reads the fields that follow this transaction's ordinal in a row of the given {@code type}. */
  void readRow(int type, ArrayReader input) {
    switch (type) {
      case Rows.PUBLISH -> {
        int writeIndex = input.readVarintAsInt();
        input.readVarint();
        offsets[writeIndex] = input.readVarint();
        outcome = input.readLong();
      }
      case Rows.DECIDE -> {
        outcome = input.readLong();
        recoveryNumber = input.readByte() == 0 ? recoveryNumber : Vote.MIXED;
      }
      case Rows.ABORT ->
          setVote(
              Vote.read(Unpooled.wrappedBuffer(input.getArray()).readerIndex(input.getIndex())));
      case Rows.KEY -> hasKeyRow = true;
      default -> throw new IllegalArgumentException("a row of type " + type + " has no ordinal");
    }
  }

  private void setVote(Vote vote) {
    outcome = vote.value();
    recoveryNumber = vote.recoveryNumber();
    abortReason = vote.reason();
  }
}
