package io.tandemlog.simulator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.simulator.runtime.ProcessFailedException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageHandlerTest {
  private final SessionCluster cluster = new SessionCluster(1, 2);
  private final SessionCluster.TestNode sender = cluster.startNode(1, 1);
  private final SessionCluster.TestNode receiver = cluster.startNode(2, 2);

  @Test
  void typeWithoutAHandlerFailsTheStart() {
    assertThatThrownBy(() -> receiver.sessions.completeRegistration(1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("loop 1 has no handler", "FETCH")
        .hasMessageNotContainingAny("PREPARE", "HEARTBEAT");
  }

  static List<RuntimeException> createDefects() {
    return List.of(
        new IndexOutOfBoundsException("readerIndex(0) + length(8) exceeds writerIndex(0)"),
        new MalformedFrameException("a stored value is invalid"),
        new IllegalStateException("an invariant is broken"));
  }

  @ParameterizedTest
  @MethodSource("createDefects")
  void exceptionOfAHandlerStopsTheNode(RuntimeException defect) {
    cluster.messageObserver =
        _ -> {
          throw defect;
        };
    sender.send(2, Lane.COMMIT, 10);

    assertThatThrownBy(() -> cluster.runForMillis(1000))
        .isInstanceOf(ProcessFailedException.class)
        .hasCause(defect);
    assertThat(receiver.getCount("session.malformed_frame")).isZero();
  }
}
