package io.tandemlog.server.session;

import io.tandemlog.server.session.LinkListener.Cause;

/**
 * Tells a cut link from a silent node: the node answers through a relay, while its direct link
 * stays silent. The session is left alone otherwise, so a node that is only slow causes no reset.
 */
final class RelayProbe implements Dial.ProbeOutcome {
  private final SilenceDetector detector;
  private final long lastHeardNanos;
  private final Runnable onLinkCut;

  RelayProbe(SilenceDetector detector, Runnable onLinkCut) {
    this.detector = detector;
    this.lastHeardNanos = detector.getLastHeardNanos();
    this.onLinkCut = onLinkCut;
  }

  @Override
  public void onAnswered() {
    if (detector.getLastHeardNanos() == lastHeardNanos) {
      onLinkCut.run();
    }
  }

  @Override
  public void onFailed(Cause cause, String reason) {}
}
