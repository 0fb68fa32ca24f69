package io.tandemlog.http;

import io.tandemlog.http.bridge.Quota;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Tokens;
import java.util.HashMap;
import java.util.Map;

/** Divides a {@link Quota} so that no token can take all of it from the others. Thread-safe. */
final class TokenShares {
  /** A token may hold this many units for each unused one, and so at most 7/8 of the limit. */
  private static final int UNITS_PER_UNUSED = 7;

  final Quota quota;
  private final Map<String, Long> amountsByToken = new HashMap<>();

  TokenShares(Quota quota) {
    this.quota = quota;
  }

  /** Throws {@link HttpError} if the node, or the token {@code credential}, is at its limit. */
  synchronized void acquire(String credential, long amount) {
    if (!quota.tryAcquire(amount)) {
      throw new HttpError(quota.createError());
    }
    long heldAmount = amountsByToken.getOrDefault(credential, 0L);
    if (heldAmount > 0
        && heldAmount + amount > UNITS_PER_UNUSED * (quota.getLimit() - quota.getUsedAmount())) {
      quota.release(amount);
      throw new HttpError(
          ErrorCode.OVERLOADED,
          "the token has %d of the node's %d HTTP %s; the rest are for other tokens"
              .formatted(heldAmount, quota.getLimit(), quota.getResourceName().replace('_', ' ')));
    }
    if (credential.startsWith(Tokens.PREFIX) && amount > 0) {
      amountsByToken.put(credential, heldAmount + amount);
    }
  }

  synchronized void release(String credential, long amount) {
    quota.release(amount);
    amountsByToken.computeIfPresent(credential, (_, held) -> held == amount ? null : held - amount);
  }
}
