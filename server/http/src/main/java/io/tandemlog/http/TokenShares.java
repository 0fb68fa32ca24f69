package io.tandemlog.http;

import io.tandemlog.http.bridge.Quota;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Divides a {@link Quota} so that no token can take all of it from the others. Thread-safe. */
final class TokenShares {
  /** A token may hold this many units for each unused one, and so at most 7/8 of the limit. */
  private static final int UNITS_PER_UNUSED = 7;

  final Quota quota;
  private final Map<String, Long> amountsByToken = new HashMap<>();

  private final Predicate<String> isToken;

  TokenShares(Quota quota, Predicate<String> isToken) {
    this.isToken = isToken;
    this.quota = quota;
  }

  /** Throws {@link HttpError} if the node, or the token {@code credential}, is at its limit. */
  void acquire(String credential, long amount) {
    ErrorDetail refusal = tryAcquire(credential, amount);
    if (refusal != null) {
      throw new HttpError(refusal);
    }
  }

  /** Like {@link #acquire}, but returns the refusal, or else null. */
  synchronized @Nullable ErrorDetail tryAcquire(String credential, long amount) {
    if (!quota.tryAcquire(amount)) {
      return quota.createError();
    }
    long heldAmount = amountsByToken.getOrDefault(credential, 0L);
    if (heldAmount > 0
        && heldAmount + amount > UNITS_PER_UNUSED * (quota.getLimit() - quota.getUsedAmount())) {
      quota.release(amount);
      return ErrorDetail.of(
          ErrorCode.OVERLOADED,
          "the token has %d of the node's %d HTTP %s; the rest are for other tokens"
              .formatted(heldAmount, quota.getLimit(), quota.getResourceName().replace('_', ' ')));
    }
    if (amount > 0 && (heldAmount > 0 || isToken.test(credential))) {
      amountsByToken.put(credential, heldAmount + amount);
    }
    return null;
  }

  synchronized void release(String credential, long amount) {
    quota.release(amount);
    amountsByToken.computeIfPresent(credential, (_, held) -> held <= amount ? null : held - amount);
  }
}
