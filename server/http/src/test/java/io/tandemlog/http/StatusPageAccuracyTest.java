package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The status page in headless Chromium must not show a guess or an old state as a fact. */
@Timeout(180)
class StatusPageAccuracyTest extends PageFixture {
  private static final byte[] DATA = {'x'};

  @Test
  void lagsAndLiveViewAreTrue() throws Exception {
    openPage(1);
    showOnlyPositionsAsLags();
    suggestCursorsOfThePrefix();
    clearSearchAtTheFirstRecord();
    keepOpenRecordInView();
    skipToTheLatestRecords();
    addRowsToATableInUse();
    hideStateOfAHiddenPage();

    browser.submitForm("#token", cluster.createToken("monitor", "monitor"));
    browser.waitForText("#lag-note", "needs a token with the read right");
    browser.evaluate("document.querySelector('#metrics-link').click()");
    browser.waitForText("#metrics", "tandem_ready 1");
  }

  @Test
  void chartShadesAndRefetchesTheTimesOfASilentNode() throws Exception {
    openPage(3);
    browser.evaluate(
        """
        window.getShadedCount = () =>
          document.querySelector("#rate-chart .incomplete").getAttribute("d").split("M").length - 1;
        window.getLineCount = () =>
          document.querySelector("#rate-chart path.series-0").getAttribute("d").split(/[ML]/).length - 1;""");
    waitUntil(() -> browser.evaluate("getLineCount() > getShadedCount()").asBoolean());
    int startCount = browser.evaluate("getShadedCount()").asInt();

    CompletableFuture<Void> resumption = new CompletableFuture<>();
    cluster.servers.get(2).getLoops().forEach(loop -> loop.execute(resumption::join));
    try {
      waitUntil(() -> browser.evaluate("getShadedCount()").asInt() > startCount);
      assertThat(browser.getText("#rate-chart .legend")).contains("lack a node's traffic");
    } finally {
      resumption.complete(null);
    }
    waitUntil(() -> browser.evaluate("getShadedCount()").asInt() <= startCount);
  }

  private void openPage(int nodeCount) throws Exception {
    HttpCluster.findProgram("chromium");
    cluster = new HttpCluster(clusterDirectory, nodeCount, true, 256 << 20).initialize();
    browser = new Browser(profileDirectory, cluster.getUri("/"));
    browser.waitForText("#health", "token required");
    browser.submitForm("#token", HttpCluster.SECRET);
    browser.waitForText("#health", "healthy");
  }

  private void showOnlyPositionsAsLags() throws Exception {
    IntStream.range(0, 12).forEach(index -> commit(appendRecords("log-" + index, 900)));
    commit(appendRecords("work/new", 3).setCursor("work/new", "hosts/owner", 1L << 60));
    scanLags("", "");
    browser.waitForText("#lags", "work/new\t3");
    assertThat(browser.getText("#lags").lines()).hasSize(1);
    assertThat(browser.getText("#lag-note")).contains("cursor \"hosts\"", "Not ranked: 12 streams");

    commit(
        appendRecords("work/agent", 710)
            .setCursor("work/agent", "claim", 1L << 60)
            .setCursor("work/agent", "epoch", 2)
            .setCursor("work/agent", "position", 10));
    scanLags("", "");
    browser.waitForText("#lags", "work/agent\t700");
    cluster.client.trim("work/agent", 705).join();
    scanLags("", "position");
    browser.waitForText("#lags", "work/agent\t5");

    scanLags("", "postion");
    browser.waitForText("#lag-note", "No stream has the cursor \"postion\"");
    assertThat(browser.getText("#lags")).isEmpty();
    scanLags("", "claim");
    browser.waitForText("#lag-note", "past the end of 1 stream,");
  }

  private void suggestCursorsOfThePrefix() throws Exception {
    for (int batch = 0; batch < 3; batch++) {
      Transaction.Builder transaction = Transaction.builder();
      for (int index = 0; index < 800; index++) {
        transaction.append("a-" + batch + "-" + index, DATA);
      }
      commit(transaction);
    }
    browser.submitForm("#token", HttpCluster.SECRET);
    browser.waitForText("#lag-note", "only on request");
    scanLags("work/", "");
    browser.waitForText("#lags", "work/agent");
    assertThat(
            browser
                .evaluate(
                    "[...document.querySelectorAll('#cursor-names option')].map((each) => each.value).join()")
                .asString())
        .isEqualTo("position,epoch,hosts");
  }

  private void clearSearchAtTheFirstRecord() throws Exception {
    browser.submitForm("#stream", "live");
    browser.waitForText("#matches", "No readable stream");
    cluster.append("live", "first");
    browser.waitForText("#records", "first");
    assertThat(browser.getText("#matches")).isEmpty();
  }

  private void keepOpenRecordInView() throws Exception {
    browser.evaluate("document.querySelector('#records details').open = true");
    cluster.append("live", "second");
    waitUntil(() -> browser.evaluate("!document.querySelector('#hold-note').hidden").asBoolean());
    assertThat(browser.getText("#records details")).contains("offset 0");
    browser.evaluate("document.querySelector('#records details').open = false");
    browser.waitForText("#records details", "second");
  }

  /** At the rate of its credit, the view would need 200 s for these records. */
  private void skipToTheLatestRecords() throws Exception {
    IntStream.range(0, 10).forEach(_ -> commit(appendRecords("live", 10_000)));
    browser.waitForText("#records details", "offset 100001");
  }

  private void addRowsToATableInUse() throws Exception {
    String script =
        """
        import("./dom.js").then(({ updateTable }) => {
          const body = document.body.appendChild(document.createElement("table")).createTBody();
          body.id = "sample";
          updateTable("sample", [["a", "a"], ["b", "b"]]);
          getSelection().selectAllChildren(body.rows[0].cells[0]);
          updateTable("sample", [["c", "c"], ["a", "a"]]);
          return [...body.rows].map((row) => row.textContent).join();
        })""";
    assertThat(browser.evaluate(script).asString()).isEqualTo("a,c");
  }

  private void hideStateOfAHiddenPage() throws Exception {
    String script =
        """
        Object.defineProperty(document, "hidden", { value: %s, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
        document.querySelector("#health").innerText""";
    browser.evaluate(script.formatted(true));
    assertThat(browser.evaluate(script.formatted(false)).asString()).isEqualTo("updating");
    browser.waitForText("#health", "healthy");
  }

  private void scanLags(String prefix, String cursor) throws InterruptedException {
    browser.evaluate("document.querySelector('#lag-prefix').value = '" + prefix + "'");
    browser.submitForm("#lag-cursor", cursor);
  }

  private static Transaction.Builder appendRecords(String stream, int count) {
    Transaction.Builder transaction = Transaction.builder();
    IntStream.range(0, count).forEach(_ -> transaction.append(stream, DATA));
    return transaction;
  }

  private void commit(Transaction.Builder transaction) {
    cluster.client.commit(transaction.build()).join();
  }
}
