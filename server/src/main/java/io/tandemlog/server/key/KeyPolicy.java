package io.tandemlog.server.key;

/**
 * The limits of one partition's stored keys at one moment.
 *
 * @param nowMicros the cluster time
 * @param expiryMicros the cluster time as of which keys expire
 * @param windowMicros how long a key is remembered
 * @param filterBytes the memory for the partition's filters
 */
public record KeyPolicy(long nowMicros, long expiryMicros, long windowMicros, long filterBytes) {
  /** Returns the span of one generation, which is deleted as a whole. */
  long getGenerationMicros() {
    return windowMicros / 4;
  }

  /** The margin keeps a key for a leader whose cluster time is a little behind this node's. */
  boolean isExpired(long timestamp) {
    return timestamp < expiryMicros - windowMicros - windowMicros / 8;
  }
}
