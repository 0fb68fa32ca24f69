package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.http.metrics.NodeSample;
import io.tandemlog.http.metrics.PrometheusExport;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Authenticator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The endpoints for load balancers, Prometheus and the status page. */
final class MonitorEndpoints {
  private MonitorEndpoints() {}

  /** Does not wait for the node's loops, because a repair of the store stops them. */
  static void sendLive(HttpCall call) {
    call.sendJson(HttpResponseStatus.OK, json -> json.writeBooleanProperty("live", true));
  }

  static void sendReady(HttpCall call) {
    sendCheck(call, "ready", call.services.sampler().checkReady());
  }

  static void sendRejoined(HttpCall call) {
    sendCheck(call, "rejoined", call.services.sampler().checkRejoined());
  }

  private static void sendCheck(HttpCall call, String name, CompletableFuture<Boolean> check) {
    call.respondWhenDone(
        check.thenApply(result -> result && !call.services.runningCommits().isStopping()),
        hasPassed ->
            call.sendJson(
                hasPassed ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                json -> json.writeBooleanProperty(name, hasPassed)));
  }

  static void sendStatus(HttpCall call) {
    respondIfPermitted(
        call,
        _ ->
            call.sendJsonWhenDone(
                call.getBridgedClient()
                    .getClient()
                    .admin("status", formatStatusArguments(call.getQuery()))));
  }

  /** The command checks the ranges, and has the defaults. */
  private static String formatStatusArguments(Parameters query) {
    JsonObject arguments = new JsonObject().put("activity", query.getBoolean("activity"));
    for (String name : List.of("history_s", "limit")) {
      if (query.hasValue(name)) {
        arguments.put(name, query.getLong(name, 0, 1, Integer.MAX_VALUE));
      }
    }
    return arguments.toString();
  }

  static void sendNode(HttpCall call) {
    respondWithSample(
        call,
        (sample, access) ->
            call.sendJson(HttpResponseStatus.OK, json -> sample.writeFields(json, access)));
  }

  static void sendMetrics(HttpCall call) {
    respondWithSample(
        call,
        (sample, _) -> {
          ByteBuf text = Unpooled.buffer(16 << 10);
          PrometheusExport.writeMetrics(
              sample,
              call.services.server().getNode().getMemoryPool(),
              call.services.listQuotas(),
              text);
          call.sendDocument(PrometheusExport.CONTENT_TYPE, text);
        });
  }

  private static void respondWithSample(HttpCall call, BiConsumer<NodeSample, Access> responder) {
    respondIfPermitted(
        call,
        access ->
            call.respondWhenDone(
                call.services.sampler().collectSample(),
                sample -> responder.accept(sample, access)));
  }

  /**
   * Checks the right that status needs. A sample does not pass through the gateway, and a bridged
   * client would repeat a retryable refusal until its timeout.
   */
  private static void respondIfPermitted(HttpCall call, Consumer<Access> responder) {
    String credential = RequestChecks.findCredential(call.request.headers());
    Authenticator authenticator = call.services.server().getNode().getAuthenticator();
    Access access = authenticator.authenticate(credential, false);
    if (access == null) {
      CompletableFuture<ErrorDetail> refusal = new CompletableFuture<>();
      authenticator.resolveRefusal(credential, refusal::complete);
      call.respondWhenDone(
          refusal,
          error -> {
            throw new HttpError(error);
          });
      return;
    }
    ErrorDetail error = access.findConnectionError();
    error = error != null ? error : access.checkCommand("status");
    if (error != null) {
      throw new HttpError(error);
    }
    responder.accept(access);
  }
}
