package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** An endpoint, with the methods that it accepts and the client that it needs. */
record Route(List<HttpMethod> methods, ClientUse clientUse, Consumer<HttpCall> handler) {
  enum ClientUse {
    NONE,
    SHARED,
    /** A shared client, whose gateway collects a result that can be large. */
    QUERY,
    READ,
    VIEWER
  }

  private static final List<HttpMethod> GET = List.of(HttpMethod.GET);
  private static final List<HttpMethod> GET_OR_HEAD = List.of(HttpMethod.GET, HttpMethod.HEAD);
  private static final List<HttpMethod> GET_OR_POST = List.of(HttpMethod.GET, HttpMethod.POST);

  /** HAProxy's default health check uses OPTIONS. */
  private static final List<HttpMethod> HEALTH_CHECK_METHODS =
      List.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

  private static final Map<String, Route> ROUTES_BY_PATH =
      Map.ofEntries(
          Map.entry(
              CommitEndpoint.PATH,
              new Route(List.of(HttpMethod.POST), ClientUse.SHARED, CommitEndpoint::commit)),
          Map.entry(
              "/v1/read", new Route(GET_OR_POST, ClientUse.READ, StreamEndpoints::readStreams)),
          Map.entry(
              "/v1/stat", new Route(GET_OR_POST, ClientUse.QUERY, StreamEndpoints::statStreams)),
          Map.entry("/v1/lag", new Route(GET, ClientUse.QUERY, StreamEndpoints::listLags)),
          Map.entry("/v1/streams", new Route(GET, ClientUse.QUERY, StreamEndpoints::listStreams)),
          Map.entry(
              "/v1/explain", new Route(GET, ClientUse.SHARED, StreamEndpoints::explainStream)),
          Map.entry(EventStream.PATH, new Route(GET_OR_POST, ClientUse.VIEWER, EventStream::start)),
          Map.entry("/v1/websocket", new Route(GET, ClientUse.VIEWER, FollowSocket::start)),
          Map.entry("/v1/tunnel", new Route(GET, ClientUse.NONE, TunnelSocket::start)),
          Map.entry("/v1/status", new Route(GET, ClientUse.SHARED, MonitorEndpoints::sendStatus)),
          Map.entry("/v1/node", new Route(GET, ClientUse.NONE, MonitorEndpoints::sendNode)),
          Map.entry("/metrics", new Route(GET, ClientUse.NONE, MonitorEndpoints::sendMetrics)),
          Map.entry(
              "/live", new Route(HEALTH_CHECK_METHODS, ClientUse.NONE, MonitorEndpoints::sendLive)),
          Map.entry(
              "/ready",
              new Route(HEALTH_CHECK_METHODS, ClientUse.NONE, MonitorEndpoints::sendReady)),
          Map.entry(
              "/rejoined",
              new Route(HEALTH_CHECK_METHODS, ClientUse.NONE, MonitorEndpoints::sendRejoined)),
          Map.entry("/", createFileRoute("page/status.html", "text/html; charset=utf-8")),
          Map.entry("/status.css", createFileRoute("page/status.css", "text/css; charset=utf-8")),
          createScriptEntry("status.js"),
          createScriptEntry("api.js"),
          createScriptEntry("dom.js"),
          createScriptEntry("chart.js"),
          createScriptEntry("cluster.js"),
          createScriptEntry("streams.js"),
          createScriptEntry("lags.js"),
          createScriptEntry("live.js"),
          Map.entry("/openapi.yaml", createFileRoute("openapi.yaml", "application/yaml")));

  static Route find(String path) {
    Route route = ROUTES_BY_PATH.get(path);
    if (route == null) {
      throw new HttpError(
          HttpResponseStatus.NOT_FOUND,
          ErrorCode.INVALID_REQUEST,
          "path " + path + " does not exist; see /openapi.yaml");
    }
    return route;
  }

  static Set<String> getPaths() {
    return ROUTES_BY_PATH.keySet();
  }

  private static Map.Entry<String, Route> createScriptEntry(String fileName) {
    return Map.entry(
        "/" + fileName, createFileRoute("page/" + fileName, "text/javascript; charset=utf-8"));
  }

  private static Route createFileRoute(String fileName, String contentType) {
    return new Route(
        GET_OR_HEAD,
        ClientUse.NONE,
        call -> {
          try (InputStream input = requireNonNull(Route.class.getResourceAsStream(fileName))) {
            call.sendBody(
                HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(input.readAllBytes()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
