package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.StreamName;
import java.nio.ByteBuffer;

/**
 * An idempotency key and the content that it is bound to.
 *
 * @param scopedName the sender, a zero byte and the key
 */
@SuppressWarnings("ArrayRecordComponent")
public record IdempotencyKey(byte[] scopedName, long contentDigest) {
  public static IdempotencyKey of(StreamName sender, byte[] key, long contentDigest) {
    byte[] scope = sender.getBytes();
    ByteBuffer name = ByteBuffer.allocate(scope.length + 1 + key.length);
    return new IdempotencyKey(name.put(scope).put((byte) 0).put(key).array(), contentDigest);
  }
}
