package io.tandemlog.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Keeps commits without an idempotency key off reused connections. libcurl, browsers and OkHttp
 * resend any request whose reused connection breaks, which would commit it twice. A connection's
 * next request is unknown, so it stays open only for a caller that promises a key for every commit.
 * See {@code journal/decisions/http-resends.md}.
 */
final class ConnectionReuse {
  static final String HEADER = "Tandem-Keep-Alive";

  private boolean requiresKeys;

  /** Notes the connection's next request, and returns whether another may follow it. */
  boolean registerRequest(HttpRequest request) {
    boolean promisesKeys = request.headers().contains(HEADER, "true", true);
    requiresKeys |= promisesKeys;
    return promisesKeys && HttpUtil.isKeepAlive(request);
  }

  /** Returns whether the current request or an earlier one on this connection promised keys. */
  boolean requiresKeys() {
    return requiresKeys;
  }
}
