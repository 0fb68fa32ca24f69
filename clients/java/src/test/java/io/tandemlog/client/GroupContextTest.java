package io.tandemlog.client;

import static io.tandemlog.protocol.ErrorCode.HISTORY_CHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class GroupContextTest {
  @Test
  void changedHistoryIsTransientFromACommitButNotFromAFollow() {
    Throwable commitError = TandemException.ofUnknownOutcome(HISTORY_CHANGED, "a commit");
    Throwable followError = TandemException.ofFailure(HISTORY_CHANGED, "a follow");

    assertThat(GroupContext.hasTransientCause(new CompletionException(commitError))).isTrue();
    assertThat(GroupContext.hasTransientCause(new CompletionException(followError))).isFalse();
  }
}
