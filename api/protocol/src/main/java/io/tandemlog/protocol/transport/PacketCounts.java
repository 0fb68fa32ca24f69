package io.tandemlog.protocol.transport;

/**
 * What one end of a connection has transmitted in some interval.
 *
 * @param sentCount an estimate of the packets with new data
 */
public record PacketCounts(long sentCount, long retransmittedCount) {
  public static final PacketCounts NONE = new PacketCounts(0, 0);
}
