package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.http.metrics.NodeSample;
import io.tandemlog.http.metrics.PrometheusExport;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Authenticator;
import java.util.function.Consumer;

/** The endpoints for load balancers, Prometheus and the status page. */
final class MonitorEndpoints {
  private MonitorEndpoints() {}

  static void sendReady(Exchange exchange) {
    exchange.respondWhenDone(
        exchange
            .services
            .sampler()
            .checkReady()
            .thenApply(isServing -> isServing && !exchange.services.runningCommits().isStopping()),
        isReady ->
            exchange.sendJson(
                isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                json -> json.writeBooleanProperty("ready", isReady)));
  }

  static void sendStatus(Exchange exchange) {
    exchange.sendJsonWhenDone(exchange.getBridgedClient().getClient().admin("status", "{}"));
  }

  static void sendNode(Exchange exchange) {
    respondWithSample(
        exchange, sample -> exchange.sendJson(HttpResponseStatus.OK, sample::writeFields));
  }

  static void sendMetrics(Exchange exchange) {
    respondWithSample(
        exchange,
        sample -> {
          ByteBuf text = Unpooled.buffer(16 << 10);
          PrometheusExport.writeMetrics(sample, exchange.services.listQuotas(), text);
          exchange.sendDocument(PrometheusExport.CONTENT_TYPE, text);
        });
  }

  /** A sample does not pass through the gateway, so this checks the right that status needs. */
  private static void respondWithSample(Exchange exchange, Consumer<NodeSample> responder) {
    String credential = RequestChecks.findCredential(exchange.request.headers());
    Authenticator authenticator = exchange.services.server().getNode().getAuthenticator();
    Access access = authenticator.authenticate(credential, false);
    if (access == null) {
      throw authenticator.isAwaitingTokens(credential)
          ? new HttpError(ErrorCode.NOT_INITIALIZED, "the node has not loaded its tokens yet")
          : new HttpError(ErrorCode.UNAUTHENTICATED, "the credential is missing or wrong");
    }
    ErrorDetail error = access.isRevoked() ? Access.REVOKED : access.checkCommand("status");
    if (error != null) {
      throw new HttpError(error);
    }
    exchange.respondWhenDone(exchange.services.sampler().collectSample(), responder);
  }
}
