package io.tandemlog.server.control.liveness;

import io.tandemlog.protocol.transport.PacketCounts;

/**
 * The share of a link's recent packets that TCP has retransmitted. It averages over a number of
 * packets, and not over a time, so a link that becomes quiet does not appear to have recovered.
 */
final class LossRate {
  private static final double AVERAGED_PACKET_COUNT = 500;

  private double share;

  void recordPackets(PacketCounts counts) {
    double packetCount = (double) counts.sentCount() + counts.retransmittedCount();
    if (packetCount > 0) {
      double weight = -Math.expm1(-packetCount / AVERAGED_PACKET_COUNT);
      share += weight * (counts.retransmittedCount() / packetCount - share);
    }
  }

  int getPerMille() {
    return (int) Math.round(1000 * share);
  }
}
