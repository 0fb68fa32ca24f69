package io.tandemlog.http;

import io.tandemlog.http.bridge.Quota;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.security.Tokens;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the viewers: the event streams and WebSockets, which stay open and are mostly idle. They
 * have a limit of their own, so that they cannot keep reads and commits from a node. Thread-safe.
 */
final class Viewers {
  /** The heap of an idle viewer, in this server and in the gateway. */
  static final int HEAP_BYTES = 16 << 10;

  /** A token may have this many viewers for each unused one, and so at most 7/8 of the limit. */
  private static final int TOKEN_VIEWERS_PER_UNUSED = 7;

  final Quota quota;
  private final Map<String, Integer> countsByToken = new HashMap<>();

  Viewers(Quota quota) {
    this.quota = quota;
  }

  /**
   * Counts {@code call} until its response or its connection ends.
   *
   * @throws HttpError if the node, or the token {@code credential}, is at its limit
   */
  synchronized void admitCall(HttpCall call, String credential) {
    boolean isToken = credential.startsWith(Tokens.PREFIX);
    int tokenCount = countsByToken.getOrDefault(credential, 0);
    if (!quota.tryAcquire(1)) {
      throw new HttpError(quota.createError());
    }
    if (tokenCount >= TOKEN_VIEWERS_PER_UNUSED * (quota.getLimit() - quota.getUsedAmount() + 1)) {
      quota.release(1);
      throw new HttpError(
          ErrorDetail.of(
              ErrorCode.OVERLOADED,
              "the token has %d of the node's %d HTTP viewers; the rest are for other tokens"
                  .formatted(tokenCount, quota.getLimit())));
    }
    if (isToken) {
      countsByToken.put(credential, tokenCount + 1);
    }
    call.addEndListener(() -> releaseViewer(credential));
  }

  private synchronized void releaseViewer(String credential) {
    quota.release(1);
    countsByToken.computeIfPresent(credential, (_, count) -> count == 1 ? null : count - 1);
  }
}
