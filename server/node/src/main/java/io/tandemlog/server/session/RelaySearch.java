package io.tandemlog.server.session;

import io.tandemlog.server.session.LinkListener.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Probes a peer through several relays at once, and selects the first through which it answers. */
final class RelaySearch {
  private final List<Dial> dials = new ArrayList<>();
  private final IntConsumer onSelected;
  private final Runnable onAllFailed;
  private int failedCount;

  RelaySearch(IntConsumer onSelected, Runnable onAllFailed) {
    this.onSelected = onSelected;
    this.onAllFailed = onAllFailed;
  }

  /** Returns the dial that the caller sends through {@code relayNodeId}. */
  Dial addCandidate(SessionShard shard, PeerHandshake probe, int relayNodeId) {
    Dial dial =
        new Dial(
            shard,
            probe,
            new Dial.ProbeOutcome() {
              @Override
              public void onAnswered() {
                cancelDials();
                onSelected.accept(relayNodeId);
              }

              @Override
              public void onFailed(Cause cause, String reason) {
                if (++failedCount == dials.size()) {
                  onAllFailed.run();
                }
              }
            });
    dials.add(dial);
    return dial;
  }

  void cancelDials() {
    dials.forEach(Dial::cancel);
  }
}
