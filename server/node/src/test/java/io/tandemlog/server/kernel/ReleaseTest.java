package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  @Test
  void versionEqualsTheMavenVersion() {
    assertThat(Path.of("../../pom.xml"))
        .content()
        .contains("\n  <version>" + Release.VERSION + "</version>");
  }
}
