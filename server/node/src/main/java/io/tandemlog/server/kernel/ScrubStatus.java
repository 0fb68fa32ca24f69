package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import java.util.Locale;

/**
 * How far a node's data has been verified since the node started.
 *
 * @param remainingBytes what the running pass has left to read of the store, or else of the log
 * @param verifiedAgeMillis the time since the start of the last pass that is complete, repairs
 *     included, or {@link #NEVER_VERIFIED}
 * @param damagedRecordCount the damaged records that the last search found unrepaired
 */
public record ScrubStatus(
    State state, long remainingBytes, long verifiedAgeMillis, long damagedRecordCount) {
  public static final long NEVER_VERIFIED = -1;
  public static final ScrubStatus NOT_STARTED =
      new ScrubStatus(State.VERIFYING_STORE, 0, NEVER_VERIFIED, 0);
  public static final ScrubStatus UNKNOWN = new ScrubStatus(State.UNKNOWN, 0, NEVER_VERIFIED, 0);

  /** Only the first pass has the two verifying states. The ordinals are part of the wire format. */
  public enum State {
    /** The node has not answered. */
    UNKNOWN,
    VERIFYING_STORE,
    VERIFYING_LOG,
    REPAIRING_LOG,
    VERIFIED;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static ScrubStatus read(ByteBuf input) {
    int ordinal = input.readUnsignedByte();
    State state = ordinal < State.values().length ? State.values()[ordinal] : State.UNKNOWN;
    return new ScrubStatus(state, input.readLong(), input.readLong(), input.readLong());
  }

  @SuppressWarnings("EnumOrdinal") // New states are added at the end.
  public void write(ByteBuf output) {
    output.writeByte(state.ordinal()).writeLong(remainingBytes);
    output.writeLong(verifiedAgeMillis).writeLong(damagedRecordCount);
  }

  /** Returns whether undetected damage to the store may yet take the node's replicas away. */
  public boolean isStoreUnverified() {
    return state == State.VERIFYING_STORE;
  }
}
