package io.tandemlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Holds a test's cluster and browser, and fails the test if the page has thrown an exception. */
abstract class PageFixture {
  @TempDir Path clusterDirectory;
  @TempDir Path profileDirectory;
  HttpCluster cluster;
  Browser browser;

  @AfterEach
  void stopBrowserAndCluster() {
    try (HttpCluster _ = cluster;
        Browser _ = browser) {
      if (browser != null) {
        assertThat(browser.errors).isEmpty();
      }
    }
  }
}
