package io.tandemlog.http;

import static io.tandemlog.http.HttpCluster.JSON;
import static io.tandemlog.http.HttpCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** One page in headless Chromium, driven through the DevTools protocol. */
final class Browser implements AutoCloseable {
  private static final String FLAGS =
      "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --no-proxy-server --disable-dev-shm-usage --ignore-certificate-errors --remote-debugging-port=0 --window-size=1280,1100";

  /** The page's uncaught exceptions. */
  final List<String> errors = new ArrayList<>();

  private final Process process;
  private HttpClient http;
  private JsonSocket devTools;
  private int lastCallId;

  /** Skips the test if Chromium is not in PATH. */
  Browser(Path profileDirectory, URI page) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(HttpCluster.findProgram("chromium"), "--user-data-dir=" + profileDirectory));
    command.addAll(List.of(FLAGS.split(" ", -1)));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.add("about:blank");
    Path logFile = profileDirectory.resolve("chromium.log");
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      http = HttpClient.newHttpClient();
      Path portFile = profileDirectory.resolve("DevToolsActivePort");
      waitUntil(
          () ->
              !process.isAlive()
                  || (Files.exists(portFile) && Files.readAllLines(portFile).size() > 1));
      assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
      HttpRequest newPage =
          HttpRequest.newBuilder(
                  URI.create(
                      "http://127.0.0.1:" + Files.readAllLines(portFile).getFirst() + "/json/new"))
              .PUT(HttpRequest.BodyPublishers.noBody())
              .build();
      JsonNode target =
          JSON.readTree(http.send(newPage, HttpResponse.BodyHandlers.ofString()).body());
      devTools =
          new JsonSocket(
              http.newWebSocketBuilder(),
              URI.create(target.path("webSocketDebuggerUrl").asString()));
      callMethod("Runtime.enable", Map.of());
      callMethod("Page.navigate", Map.of("url", page.toString()));
    } catch (Exception | AssertionError e) {
      close();
      throw e;
    }
  }

  /** Returns the value of a JavaScript expression, after its promise has settled. */
  JsonNode evaluate(String expression) throws InterruptedException {
    JsonNode result =
        callMethod(
            "Runtime.evaluate",
            Map.of("expression", expression, "awaitPromise", true, "returnByValue", true));
    assertThat(result.has("exceptionDetails")).as(result.toString()).isFalse();
    return result.at("/result/value");
  }

  void waitForText(String selector, String expectedText) throws Exception {
    waitUntil(
        () ->
            evaluate("document.querySelector('" + selector + "')?.innerText ?? ''")
                .asString()
                .contains(expectedText));
  }

  String getText(String selector) throws InterruptedException {
    return evaluate("document.querySelector('" + selector + "').innerText").asString();
  }

  void submitForm(String inputSelector, String value) throws InterruptedException {
    evaluate(
        "{ const input = document.querySelector('"
            + inputSelector
            + "'); input.value = "
            + JSON.writeValueAsString(value)
            + "; input.form.requestSubmit(); }");
  }

  void setViewport(int width, int height, String colorScheme) throws InterruptedException {
    callMethod(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    callMethod(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", colorScheme))));
  }

  void pressKey(String key, int keyCode) throws InterruptedException {
    for (String type : List.of("keyDown", "keyUp")) {
      callMethod(
          "Input.dispatchKeyEvent",
          Map.of("type", type, "key", key, "windowsVirtualKeyCode", keyCode));
    }
  }

  /** Writes the whole page to target/screenshots/NAME.png. */
  void saveScreenshot(String name) throws Exception {
    evaluate("scrollTo(0, 0)");
    Path file = Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png");
    Files.write(
        file,
        Base64.getDecoder()
            .decode(
                callMethod("Page.captureScreenshot", Map.of("captureBeyondViewport", true))
                    .path("data")
                    .asString()));
  }

  @Override
  public void close() {
    // The profile directory can be deleted only once no process writes to it.
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(
        child -> child.onExit().completeOnTimeout(child, 100, TimeUnit.MILLISECONDS).join());
    http.shutdownNow();
  }

  private JsonNode callMethod(String method, Map<String, ?> parameters)
      throws InterruptedException {
    devTools.sendExactly(
        JSON.writeValueAsString(
            Map.of("id", ++lastCallId, "method", method, "params", parameters)));
    while (true) {
      JsonNode message = devTools.takeEvent();
      if (message.path("id").asInt(0) == lastCallId) {
        return message.path("result");
      } else if (message.path("method").asString().equals("Runtime.exceptionThrown")) {
        errors.add(message.toString());
      }
    }
  }
}
