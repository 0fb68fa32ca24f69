package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The interleavings of an application's thread and the loop. */
class StoppedSendersTest {
  private static final EncodedTransaction CONTENT =
      Transaction.builder().append("s", "x").build().content;

  private final StoppedSenders senders = new StoppedSenders();

  @Test
  void callThatReachesTheLoopAfterTheDropKeepsItsPosition() {
    PendingCommit first = acceptCall(null);
    assertThat(senders.tryAdmit(first)).isTrue();
    PendingCommit second = acceptCall(null);
    senders.recordDrop(first);
    PendingCommit firstAgain = acceptCall(first.gapPosition);
    PendingCommit third = acceptCall(null);

    assertThat(senders.tryAdmit(second)).isFalse();
    assertThat(senders.tryAdmit(firstAgain)).isTrue();
    assertThat(senders.tryAdmit(third)).isFalse();
    assertThat(senders.refusesCall(CONTENT, null)).isTrue();
    assertThat(senders.tryAdmit(acceptCall(second.gapPosition))).isTrue();
    assertThat(senders.tryAdmit(acceptCall(third.gapPosition))).isTrue();
    assertThat(senders.tryAdmit(acceptCall(null))).isTrue();
  }

  private PendingCommit acceptCall(StoppedSenders.GapPosition position) {
    assertThat(senders.refusesCall(CONTENT, position)).isFalse();
    PendingCommit commit = new PendingCommit(1, CONTENT);
    commit.gapPosition = position;
    if (position != null) {
      position.markResubmitted();
    }
    return commit;
  }
}
