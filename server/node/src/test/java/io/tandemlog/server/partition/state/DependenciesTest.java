package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.operation.Dependency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DependenciesTest {
  private static final int PEER = 3;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void laterTimelineErasesNoDependencyUntilBothPartitionsAreVerified(
      boolean isOwnVerified, boolean isPeerUnverified) {
    Dependency lost = new Dependency(PEER, 1, 100, false);
    Dependencies original = new Dependencies();
    original.addDependency(lost, true);
    original.addDependency(new Dependency(PEER, 2, 50, isPeerUnverified), isOwnVerified);
    original.addDependency(new Dependency(PEER, 3, 60, isPeerUnverified), isOwnVerified);
    ByteBuf checkpoint = Unpooled.buffer();
    original.write(checkpoint);
    Dependencies restored = new Dependencies();
    restored.read(checkpoint);

    assertThat(restored.listDependencies(PEER))
        .containsExactly(lost, new Dependency(PEER, 3, 60, false));

    Dependency verified = new Dependency(PEER, 3, 70, false);
    restored.addDependency(verified, true);
    assertThat(restored.listDependencies(PEER)).containsExactly(verified);
  }
}
