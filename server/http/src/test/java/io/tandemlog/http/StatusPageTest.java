package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.Release;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator's tasks on the status page, in headless Chromium, on three secure nodes. */
@Timeout(180)
class StatusPageTest extends PageFixture {
  private static final String AGENT_PREFIX = "team-a/research-department/{host-17}/agents/planner-";
  private static final String BUSY_STREAM = AGENT_PREFIX + "busy";
  private static final String IDLE_STREAM = AGENT_PREFIX + "idle";
  private static final String FOREIGN_STREAM = "team-b/secret-name";

  /** The preview's 200 graphemes end with an emoji of several code points. */
  private static final String PREVIEW = "x".repeat(199) + "👩‍👩‍👧";

  /** Replicates the real status to {@code nodeCount} nodes, of which the last is down. */
  private static final String RESIZE_SCRIPT =
      """
      window.realFetch ??= fetch;
      window.fetch = async (url, options) => {
        const response = await realFetch(url, options);
        if (!url.startsWith("v1/status")) return response;
        const status = await response.json();
        const repeatItems = (items, length) =>
          Array.from({ length }, (_, index) => ({ ...items[index % items.length], id: index + 1 }));
        status.nodes = repeatItems(status.nodes, nodeCount);
        Object.assign(status.nodes.at(-1), { state: "down", version: undefined });
        status.nodes[1].version = "0.9.9";
        status.partitions = repeatItems(status.partitions, 2 * nodeCount);
        Object.assign(status.activity, {
          nodes: repeatItems(status.activity.nodes, nodeCount - 1),
          splits: [{ partition: 7, children: [96, 97], done_replicas: 2, total_replicas: 3, waits_for: "a leader" }],
          backups: [{ id: "1", operation: "create", done_bytes: 2 ** 30, total_bytes: 2 ** 32, idle_ms: 5 }],
        });
        return Response.json(status);
      };""";

  @Test
  void operatorFindsBusyAndLaggingStreams() throws Exception {
    String token = openPage();
    appendBacklog();
    browser.submitForm("#token", token);
    try (ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
      var _ = load.scheduleWithFixedDelay(this::commitRound, 0, 50, TimeUnit.MILLISECONDS);
      showTraffic();
      keepSelection();
      useNarrowWindow();
      showLargeClusters();
    }
    signOut();
  }

  @Test
  void pageReportsRefusalsAndOutages() throws Exception {
    String token = openPage();
    for (String wrongToken : new String[] {"wrong", "“" + token + "”"}) {
      browser.submitForm("#token", wrongToken);
      browser.waitForText("#problems", "This token was refused");
      assertThat(isVisible("#token")).isTrue();
    }
    browser.submitForm("#token", token);
    browser.waitForText("#health", "healthy");
    findStreamsByPrefix();
    pauseOwnNode();

    cluster.servers.get(2).kill();
    browser.waitForText("#nodes-up", "2 of 3");
    browser.waitForText("#partitions-note", "4 degraded, but serving");
    assertThat(getText("#partitions-available")).isEqualTo("4 of 4");
    assertThat(
            browser
                .evaluate("document.querySelectorAll('.tiles .bad, #health.bad').length")
                .asInt())
        .isZero();
    browser.saveScreenshot("one-node-down");

    cluster.servers.get(1).kill();
    browser.waitForText("#problems", "Writes are unavailable");
    assertThat(getText("#problems")).contains("under half").doesNotContain("--");
    assertThat(getText("#nodes-up")).isEqualTo("unknown");
    assertThat(getText("#nodes").lines()).hasSize(3).allMatch(row -> row.contains("\tunknown\t"));
    browser.saveScreenshot("cut-off");

    browser.evaluate("document.querySelector('#change-token').click()");
    assertThat(browser.evaluate("document.activeElement.id").asString()).isEqualTo("token");
    browser.submitForm("#token", HttpCluster.SECRET);
    browser.waitForText("#partitions-available.bad", "0 of 4");
    assertThat(getText("#nodes-up")).isEqualTo("1 of 3");
    assertThat(getText("#summary")).startsWith("All writes are refused");
    browser.saveScreenshot("two-nodes-down");
  }

  /** Returns a token that may see the status and the streams of one team. */
  private String openPage() throws Exception {
    HttpCluster.findProgram("chromium");
    cluster = new HttpCluster(clusterDirectory, 3, true, 256 << 20).initialize();
    String token = cluster.createToken("operator", "monitor", "read:team-a/");
    browser = new Browser(profileDirectory, cluster.getUri("/"));
    browser.waitForText("#health", "token required");
    return token;
  }

  private void appendBacklog() {
    for (int batch = 0; batch < 9; batch++) {
      cluster.append(
          IDLE_STREAM, IntStream.range(0, 1000).mapToObj(_ -> "x").toArray(String[]::new));
    }
    cluster
        .client
        .commit(
            Transaction.builder()
                .append(
                    IDLE_STREAM,
                    (PREVIEW + "y".repeat(1800) + "end").getBytes(UTF_8),
                    Map.of("trace", "t-42"))
                .setCursor(IDLE_STREAM, "consumed", 1)
                .build())
        .join();
  }

  /** Commits through the second and the third node. The first serves the page. */
  private void commitRound() {
    for (int index = 0; index < 10; index++) {
      String body = HttpCluster.formatAppend(index < 7 ? BUSY_STREAM : FOREIGN_STREAM, "x");
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("https://127.0.0.1:" + cluster.getPort(1 + index % 2) + "/v1/commit"))
              .header("Authorization", "Bearer " + HttpCluster.SECRET)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      cluster.http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join();
    }
  }

  private void showTraffic() throws Exception {
    browser.waitForText("#lags", IDLE_STREAM + "\t9,000");
    browser.waitForText("#busiest tr", BUSY_STREAM);
    browser.waitForText("#busiest", "hidden name");
    waitUntil(() -> getText("#commit-rate").matches(".*[1-9].*"));
    browser.waitForText("#latency", "s");
    assertThat(getText("body"))
        .doesNotContain(FOREIGN_STREAM)
        .contains("version " + Release.VERSION);
    assertThat(
            browser
                .evaluate("[...document.querySelectorAll('#nodes a')].map((link) => +link.port)")
                .valueStream()
                .map(port -> port.asInt()))
        .containsExactlyInAnyOrder(cluster.getPort(0), cluster.getPort(1), cluster.getPort(2));
    assertThat(
            browser
                .evaluate("document.querySelector('#rate-chart path.series-0').getAttribute('d')")
                .asString())
        .contains("L");

    browser.evaluate("document.querySelector('#rate-chart svg').focus()");
    browser.pressKey("ArrowLeft", 37);
    browser.pressKey("ArrowLeft", 37);
    assertThat(
            browser
                .evaluate("document.querySelector('#rate-chart .marker').getAttribute('d')")
                .asString())
        .startsWith("M")
        .doesNotStartWith("M1000");
    browser.saveScreenshot("traffic");
  }

  private void keepSelection() throws Exception {
    browser.evaluate("getSelection().selectAllChildren(document.querySelector('#busiest a'))");
    String time = getText("#latency-chart .legend .muted");
    waitUntil(() -> !getText("#latency-chart .legend .muted").equals(time));
    assertThat(browser.evaluate("getSelection().toString()").asString()).isEqualTo(BUSY_STREAM);
    browser.evaluate("getSelection().empty()");
  }

  private void useNarrowWindow() throws Exception {
    browser.setViewport(390, 844, "light");
    browser.evaluate("document.querySelector('#lags a').focus()");
    browser.pressKey("Enter", 13);
    browser.waitForText("#records details", "offset 9000");
    assertThat(getText("#records .data")).isEqualTo(PREVIEW + "…");
    browser.evaluate("document.querySelector('#records summary').focus()");
    browser.pressKey(" ", 32);
    browser.waitForText("#records .full-data", PREVIEW + "y".repeat(1800) + "end");
    assertThat(getText("#records dl")).contains("header trace", "t-42");
    assertTextIsInView("#busiest a, #lags a, #records .data, #records .full-data");
    browser.saveScreenshot("narrow");
  }

  private void showLargeClusters() throws Exception {
    browser.evaluate("window.nodeCount = 48;" + RESIZE_SCRIPT);
    browser.waitForText("#nodes-up", "47 of 48");
    assertThat(getText("#versions")).contains("46 on ", "1 on 0.9.9");
    assertThat(getText("#tasks"))
        .contains("1.0 GiB of 4.0 GiB", "2 of 3 replicas; waits for a leader");
    assertTextIsInView("#tasks bdi, #versions");
    browser.saveScreenshot("48-nodes-narrow");

    browser.setViewport(1280, 1100, "dark");
    browser.evaluate("nodeCount = 1000");
    browser.waitForText("#nodes-up", "999 of 1,000");
    assertThat(getText("#nodes tr")).startsWith("1000\tdown");
    assertThat(getText("#nodes").lines()).hasSize(100);
    browser.saveScreenshot("1000-nodes");
    browser.evaluate(
        "{ const input = document.querySelector('#node-filter'); input.value = '777'; input.oninput(); }");
    assertThat(getText("#nodes").lines()).singleElement().asString().startsWith("777\tup");
  }

  private void signOut() throws Exception {
    browser.evaluate("window.fetch = realFetch; document.querySelector('#sign-out').click()");
    browser.waitForText("#health", "token required");
    assertThat(browser.evaluate("document.body.textContent").asString())
        .doesNotContain(AGENT_PREFIX);
    assertThat(isVisible("#token")).isTrue();
  }

  private void findStreamsByPrefix() throws Exception {
    cluster.append(IDLE_STREAM, "the first record");
    browser.submitForm("#stream", AGENT_PREFIX);
    browser.waitForText("#follow-state", "no such stream");
    browser.waitForText("#matches", IDLE_STREAM);
    browser.evaluate("document.querySelector('#matches button').click()");
    browser.waitForText("#records", "the first record");
    assertThat(getText("#follow-state")).isEqualTo("following");
  }

  private void pauseOwnNode() throws Exception {
    CompletableFuture<Void> resumption = cluster.pauseLoops();
    try {
      browser.waitForText("#health", "no answer");
      assertThat(getText("#age")).matches("figures are [0-9]+ s old");
      assertThat(getText("#follow-state")).isEqualTo("no answer from the node");
      assertThat(getText("#problems"))
          .as("the warning precedes the request's timeout")
          .contains("may be paused");
      browser.saveScreenshot("paused");
    } finally {
      resumption.complete(null);
    }
    browser.waitForText("#health", "healthy");
    assertThat(getText("#age")).isEmpty();
  }

  private void assertTextIsInView(String selector) throws Exception {
    assertThat(browser.evaluate("document.documentElement.scrollWidth").asInt())
        .isLessThanOrEqualTo(390);
    String script =
        """
        [...document.querySelectorAll("%s")].filter((element) =>
          element.getBoundingClientRect().right > innerWidth || element.scrollWidth > element.clientWidth + 1
            && element.clientWidth > 0).map((element) => element.textContent)"""
            .formatted(selector);
    assertThat(browser.evaluate(script)).isEmpty();
  }

  private String getText(String selector) throws InterruptedException {
    return browser.getText(selector);
  }

  private boolean isVisible(String selector) throws InterruptedException {
    return browser
        .evaluate("document.querySelector('" + selector + "').checkVisibility()")
        .asBoolean();
  }
}
