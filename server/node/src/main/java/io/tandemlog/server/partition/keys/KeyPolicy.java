package io.tandemlog.server.partition.keys;

/**
 * The limits of one partition's stored keys at one moment.
 *
 * @param nowMicros the cluster time, which only decides when a generation starts
 * @param expiredTimestamp keys at or below it have expired
 * @param windowMicros how long a key is remembered
 * @param filterBytes the memory for the partition's filters
 */
public record KeyPolicy(
    long nowMicros, long expiredTimestamp, long windowMicros, long filterBytes) {
  /** Returns the span of one generation, which is deleted as a whole. */
  long getGenerationMicros() {
    return windowMicros / 4;
  }

  boolean isExpired(long timestamp) {
    return timestamp <= expiredTimestamp;
  }
}
