package io.tandemlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The status page and a large WebSocket follow in headless Chromium, on three nodes. */
@Timeout(240)
class BrowserTest {
  private static final int STREAM_COUNT = 40_000;
  private static final String MARKUP = "<img src=x onerror=document.title='injected'><b>bold</b>";

  /** Follows every stream with one record of credit, and checks the order of the offsets. */
  private static final String FOLLOW_SCRIPT =
      """
      window.streams = Array.from({ length: %d }, (_, index) => `agent-${index}`);
      window.nextOffsets = Object.fromEntries(streams.map((stream) => [stream, 0]));
      window.counts = { opened: 0, caught_up: 0, record: 0, unexpected: 0 };
      window.openSocket = (message) => {
        window.socket = new WebSocket(`ws://${location.host}/v1/websocket`);
        socket.onopen = () => socket.send(JSON.stringify({ type: "follow", ...message }));
        socket.onmessage = ({ data }) => JSON.parse(data).forEach((event) => {
          const isExpected = event.type === "record"
            ? event.offset === nextOffsets[event.stream]++ && event.data === `${event.stream}:${event.offset}`
            : event.type in counts;
          counts[isExpected ? event.type : "unexpected"]++;
        });
      };
      openSocket({ streams, credit: 1 });"""
          .formatted(STREAM_COUNT);

  @TempDir Path clusterDirectory;
  @TempDir Path profileDirectory;

  @Test
  void pageShowsTheClusterWhileOneSocketFollowsManyStreams() throws Exception {
    HttpCluster.findProgram("chromium");
    try (HttpCluster cluster = new HttpCluster(clusterDirectory, 3, false, 256 << 20).initialize();
        Browser browser = new Browser(profileDirectory, cluster.getUri("/"))) {
      browser.waitForText("#nodes-up", "3 of 3");
      followManyStreams(cluster, browser);
      showMarkupAsText(cluster, browser);
      resumeWithHistory(cluster, browser);

      cluster.servers.getLast().kill();
      browser.waitForText("#nodes-up", "2 of 3");
      browser.waitForText("#health", "degraded");
      browser.setViewport(600, 1400, "dark");
      browser.saveScreenshot("degraded");
      assertThat(browser.errors).isEmpty();
    }
  }

  private static void followManyStreams(HttpCluster cluster, Browser browser) throws Exception {
    browser.evaluate(FOLLOW_SCRIPT);
    waitForCount(browser, "caught_up", STREAM_COUNT);
    appendToEveryStream(cluster, 0);
    appendToEveryStream(cluster, 1);
    waitForCount(browser, "record", STREAM_COUNT);
    browser.waitForText("#follow-counts", "40,000 stalled, 0 catching up");
    assertThat(browser.evaluate("counts.record").asInt()).isEqualTo(STREAM_COUNT);

    browser.evaluate("socket.close(); openSocket({ offsets: nextOffsets, credit: 0 })");
    waitForCount(browser, "opened", 2 * STREAM_COUNT);
    browser.evaluate("socket.send(JSON.stringify({ type: 'credit', streams, credit: 1 }))");
    waitForCount(browser, "record", 2 * STREAM_COUNT);
  }

  private static void showMarkupAsText(HttpCluster cluster, Browser browser) throws Exception {
    cluster.append(
        MARKUP, MARKUP, "{\"tool\":\"search\",\"result\":\"" + "text ".repeat(200) + "\"}");
    browser.evaluate(
        "socket.send(JSON.stringify({ type: 'follow', streams: [\""
            + MARKUP
            + "\"], credit: 0 }))");
    browser.submitForm("#stream", MARKUP);
    browser.waitForText("#records", MARKUP);
    browser.waitForText("#slow-follows", MARKUP);
    cluster.append(MARKUP, "a live record");
    browser.waitForText("#records", "a live record");
    assertThat(browser.evaluate("document.querySelectorAll('img, b').length").asInt()).isZero();
    assertThat(browser.evaluate("document.title").asString()).isEqualTo("Tandem");

    try (ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
      Supplier<HttpRequest> commit =
          () -> cluster.createRequest("/v1/commit", HttpCluster.formatAppend("load", "x"));
      var _ =
          load.scheduleWithFixedDelay(
              () ->
                  cluster
                      .http
                      .sendAsync(commit.get(), HttpResponse.BodyHandlers.discarding())
                      .join(),
              0,
              10,
              TimeUnit.MILLISECONDS);
      browser.waitForText("#latency", "ms");
      browser.saveScreenshot("status");
    }
  }

  private static void resumeWithHistory(HttpCluster cluster, Browser browser) throws Exception {
    browser.evaluate(
        """
        const sendMessage = WebSocket.prototype.send;
        WebSocket.prototype.send = function (text) {
          const { from } = JSON.parse(text);
          if (from !== undefined) Object.assign(window, { pageSocket: this, pageStart: from });
          sendMessage.call(this, text);
        };""");
    cluster.append("resumed", "before the reconnect");
    browser.submitForm("#stream", "resumed");
    browser.waitForText("#records", "before the reconnect");
    browser.evaluate("pageSocket.close()");
    cluster.append("resumed", "after the reconnect");
    browser.waitForText("#records", "after the reconnect");
    assertThat(browser.evaluate("pageStart").asString()).matches("1@\\p{XDigit}+");
  }

  private static void appendToEveryStream(HttpCluster cluster, int offset) {
    for (int firstIndex = 0; firstIndex < STREAM_COUNT; firstIndex += 1000) {
      Transaction.Builder transaction = Transaction.builder();
      IntStream.range(firstIndex, firstIndex + 1000)
          .mapToObj(index -> "agent-" + index)
          .forEach(stream -> transaction.append(stream, stream + ":" + offset));
      cluster.client.commit(transaction.build()).join();
    }
  }

  private static void waitForCount(Browser browser, String eventType, int expectedCount)
      throws Exception {
    HttpCluster.waitUntil(
        () ->
            browser
                .evaluate("counts.unexpected > 0 || counts." + eventType + " >= " + expectedCount)
                .asBoolean());
    assertThat(browser.evaluate("counts.unexpected").asInt()).isZero();
    assertThat(browser.evaluate("counts." + eventType).asInt()).isEqualTo(expectedCount);
  }
}
