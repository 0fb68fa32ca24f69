package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.Vote;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the committed rows say of one live transaction. Replicas only record it, in reused
 * instances, so that a new leader can rebuild its overlay.
 */
public final class LoggedTransaction {
  private static final byte[] NO_BYTES = {};

  /** Holds the encoded PREPARE. At first it is the operations section of the whole entry. */
  private byte[] array = NO_BYTES;

  private int startIndex;
  private int endIndex;
  private int unpublishedCount;
  private long firstWriteOffset;
  private long @Nullable [] otherWriteOffsets;
  private long proposal;
  int payloadBytes;
  int recoveryNumber;
  long outcome;
  @Nullable AbortReason abortReason;
  boolean hasKeyRow;

  /** The only field that differs between replicas. */
  long payloadPosition;

  /** Starts a use. {@code header} is that of the PREPARE in the given range of {@code source}. */
  void initialize(PrepareHeader header, byte[] source, int start, int end, long newProposal) {
    array = source;
    startIndex = start;
    endIndex = end;
    proposal = newProposal;
    payloadBytes = header.payloadBytes;
    unpublishedCount = header.writeCount;
    outcome = Vote.UNDECIDED;
    abortReason = null;
    hasKeyRow = false;
    firstWriteOffset = PendingWrite.UNPUBLISHED;
    otherWriteOffsets = null;
    if (header.writeCount > 1) {
      otherWriteOffsets = new long[header.writeCount - 1];
      Arrays.fill(otherWriteOffsets, PendingWrite.UNPUBLISHED);
    }
  }

  public byte[] copyPrepare() {
    return Arrays.copyOfRange(array, startIndex, endIndex);
  }

  public long readClientId() {
    PrepareHeader header = new PrepareHeader();
    header.readHeader(new ArrayReader().wrap(array, startIndex));
    return header.clientId;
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
    return abortReason == null ? AbortReason.UNKNOWN : abortReason;
  }

  public boolean hasKeyRow() {
    return hasKeyRow;
  }

  public long getPayloadPosition() {
    return payloadPosition;
  }

  /** Returns the offset of a write, or {@link PendingWrite#UNPUBLISHED}. */
  public long getOffset(int writeIndex) {
    return writeIndex == 0 ? firstWriteOffset : requireNonNull(otherWriteOffsets)[writeIndex - 1];
  }

  void setOffset(int writeIndex, long offset) {
    unpublishedCount--;
    if (writeIndex == 0) {
      firstWriteOffset = offset;
    } else {
      requireNonNull(otherWriteOffsets)[writeIndex - 1] = offset;
    }
  }

  boolean needsPayload() {
    return unpublishedCount > 0 && outcome != Vote.ABORT;
  }

  /** Stops retaining the rest of the PREPARE's entry. */
  void detachFromEntry() {
    array = copyPrepare();
    startIndex = 0;
    endIndex = array.length;
  }

  void releaseEntry() {
    array = NO_BYTES;
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, endIndex - startIndex);
    output.writeBytes(array, startIndex, endIndex - startIndex).writeLong(proposal);
    new Vote(outcome, recoveryNumber, 0, Vote.NO_OFFSETS, getAbortReason()).write(output);
    output.writeBoolean(hasKeyRow).writeLong(firstWriteOffset);
    for (int i = 0; otherWriteOffsets != null && i < otherWriteOffsets.length; i++) {
      output.writeLong(otherWriteOffsets[i]);
    }
  }

  void read(ByteBuf input) {
    byte[] prepare = Wire.readBytes(input);
    PrepareHeader header = new PrepareHeader();
    header.readHeader(new ArrayReader().wrap(prepare, 0));
    initialize(header, prepare, 0, prepare.length, input.readLong());
    Vote vote = Vote.read(input);
    outcome = vote.value();
    recoveryNumber = vote.recoveryNumber();
    abortReason = vote.reason();
    hasKeyRow = input.readBoolean();
    for (int i = 0; i < Math.max(1, header.writeCount); i++) {
      long offset = input.readLong();
      if (offset != PendingWrite.UNPUBLISHED) {
        setOffset(i, offset);
      }
    }
  }
}
