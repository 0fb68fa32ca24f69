package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction changes in one stream, apart from records and cursors. The encoding is {@link
 * TaggedFields}.
 *
 * @param isClose whether the stream is closed, after the transaction's own records
 * @param metadata replaces the stream's, or is null
 * @param trimOffset the new first offset, or {@link #NO_TRIM}
 */
public record StreamChanges(boolean isClose, @Nullable StreamMetadata metadata, long trimOffset) {
  public static final long NO_TRIM = -1;
  public static final StreamChanges NONE = new StreamChanges(false, null, NO_TRIM);

  private static final int CLOSE_TAG = 1;
  private static final int METADATA_TAG = 3;
  private static final int TRIM_TAG = 5;

  public static final Set<Integer> KNOWN_TAGS = Set.of(CLOSE_TAG, METADATA_TAG, TRIM_TAG);

  public static StreamChanges fromFields(TaggedFields fields) {
    ByteBuf metadata = fields.findValue(METADATA_TAG);
    ByteBuf trim = fields.findValue(TRIM_TAG);
    long trimOffset = trim == null ? NO_TRIM : Wire.readVarint(trim);
    if (trim != null && trimOffset < 0) {
      throw new MalformedFrameException("the offset to trim to is negative: " + trimOffset);
    }
    return new StreamChanges(
        fields.findValue(CLOSE_TAG) != null,
        metadata == null ? null : StreamMetadata.decode(ByteBufUtil.getBytes(metadata)),
        trimOffset);
  }

  public byte[] encode() {
    ByteBuf output = Unpooled.buffer();
    if (isClose) {
      TaggedFields.writeField(output, CLOSE_TAG, value -> {});
    }
    if (metadata != null) {
      Wire.writeBytes(output.writeByte(METADATA_TAG), metadata.getEncoded());
    }
    if (hasTrim()) {
      TaggedFields.writeField(output, TRIM_TAG, value -> Wire.writeVarint(value, trimOffset));
    }
    return ByteBufUtil.getBytes(output);
  }

  public boolean hasTrim() {
    return trimOffset != NO_TRIM;
  }

  public boolean isEmpty() {
    return !isClose && metadata == null && !hasTrim();
  }

  public int getMetadataBytes() {
    return metadata == null ? 0 : metadata.getEncoded().length;
  }
}
