package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An idempotency key and the content that it is bound to.
 *
 * @param scopedName the sender, a zero byte and the key
 * @param contentDigest CRC-32C and CRC-32 of the content, with its streams in canonical order and
 *     without trace context
 * @param tracedDigest the same with trace context, which data formats 5 and 6 have stored
 * @param frameDigest the same in the order of the frame, which data formats up to 4 have stored
 * @param pendingMillis the time from the application's commit call to the submit time
 */
@SuppressWarnings("ArrayRecordComponent")
public record IdempotencyKey(
    byte[] scopedName,
    long contentDigest,
    long tracedDigest,
    long frameDigest,
    KeyLayout layout,
    long pendingMillis) {
  /** The encoding that ends after {@code contentDigest}. */
  private static final int BASIC_VERSION = 0;

  private static final int EXTENDED_VERSION = 1;

  /** Like the extended encoding, and then {@code tracedDigest}. */
  private static final int TRACED_VERSION = 2;

  public IdempotencyKey(byte[] scopedName, long contentDigest) {
    this(scopedName, contentDigest, contentDigest, contentDigest, KeyLayout.IDENTITY, 0);
  }

  public static byte[] createScopedName(byte[] sender, byte[] key) {
    ByteBuffer name = ByteBuffer.allocate(sender.length + 1 + key.length);
    return name.put(sender).put((byte) 0).put(key).array();
  }

  public static byte[] getSender(byte[] scopedName) {
    int length = 0;
    while (length < scopedName.length && scopedName[length] != 0) {
      length++;
    }
    return Arrays.copyOf(scopedName, length);
  }

  public static IdempotencyKey read(ArrayReader input) {
    int version = input.readByte();
    if (version > TRACED_VERSION) {
      throw new IllegalArgumentException(
          "the key's version is " + version + ", expected at most " + TRACED_VERSION);
    }
    byte[] scopedName = input.readBytes();
    long contentDigest = input.readLong();
    if (version == BASIC_VERSION) {
      return new IdempotencyKey(scopedName, contentDigest);
    }
    long frameDigest = input.readLong();
    KeyLayout layout = KeyLayout.read(input);
    long pendingMillis = input.readVarint();
    return new IdempotencyKey(
        scopedName,
        contentDigest,
        version == TRACED_VERSION ? input.readLong() : contentDigest,
        frameDigest,
        layout,
        pendingMillis);
  }

  public void write(ArrayWriter output) {
    boolean isTraced = tracedDigest != contentDigest;
    if (layout.isIdentity() && pendingMillis == 0 && !isTraced) {
      writeNameAndDigest(output);
    } else {
      output
          .writeByte(isTraced ? TRACED_VERSION : EXTENDED_VERSION)
          .writeBytes(scopedName)
          .writeLong(contentDigest);
      layout.write(output.writeLong(frameDigest));
      output.writeVarint(pendingMillis);
      if (isTraced) {
        output.writeLong(tracedDigest);
      }
    }
  }

  /** Writes the fields that outlast the transaction. */
  public void writeNameAndDigest(ArrayWriter output) {
    output.writeByte(BASIC_VERSION).writeBytes(scopedName).writeLong(contentDigest);
  }

  public boolean hasContentOf(long storedDigest) {
    return storedDigest == contentDigest
        || storedDigest == tracedDigest
        || storedDigest == frameDigest;
  }

  /** Returns the result for this transaction, whose key is stored with the given values. */
  public AbortReason createUsedKeyReason(long storedDigest, long timestamp, long[] storedOffsets) {
    if (storedDigest == contentDigest || storedDigest == tracedDigest) {
      return new AbortReason.UsedKey(true, timestamp, layout.toFrameOffsets(storedOffsets));
    }
    return storedDigest == frameDigest
        ? new AbortReason.UsedKey(true, timestamp, storedOffsets)
        : new AbortReason.UsedKey(false, timestamp, KeyLayout.toAppendOffsets(storedOffsets));
  }
}
