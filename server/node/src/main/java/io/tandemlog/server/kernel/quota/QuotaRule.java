package io.tandemlog.server.kernel.quota;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.kernel.schema.QuotaRuleProto;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Limits for all streams with {@code prefix} together, in the whole cluster. A limit of 0 is off.
 *
 * @param bytesPerSecond counts uncompressed bytes
 * @param maxStoredBytes counts the untrimmed records of one replica, as they are stored
 */
public record QuotaRule(
    String prefix, long bytesPerSecond, long recordsPerSecond, long maxStoredBytes) {
  public static final Comparator<QuotaRule> PREFIX_ORDER =
      Comparator.comparing(QuotaRule::encodePrefix, Arrays::compareUnsigned);

  public static QuotaRule fromProto(QuotaRuleProto proto) {
    return new QuotaRule(
        proto.getPrefix(),
        proto.getBytesPerSecond(),
        proto.getRecordsPerSecond(),
        proto.getMaxStoredBytes());
  }

  public QuotaRuleProto toProto() {
    return QuotaRuleProto.newBuilder()
        .setPrefix(prefix)
        .setBytesPerSecond(bytesPerSecond)
        .setRecordsPerSecond(recordsPerSecond)
        .setMaxStoredBytes(maxStoredBytes)
        .build();
  }

  /** Returns whether this quota is full if it replaces {@code fullQuota}, which is full. */
  public boolean isFullAfter(@Nullable QuotaRule fullQuota) {
    return fullQuota != null && maxStoredBytes > 0 && maxStoredBytes <= fullQuota.maxStoredBytes;
  }

  public boolean hasLimit() {
    return bytesPerSecond > 0 || recordsPerSecond > 0 || maxStoredBytes > 0;
  }

  public byte[] encodePrefix() {
    return prefix.getBytes(UTF_8);
  }
}
