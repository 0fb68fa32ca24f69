package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields between a frame's fixed fields and its end: {@code tag:u8 value:bytes}, with ascending
 * tags from 1. A receiver skips an unknown even tag, and refuses an unknown odd, <em>required</em>
 * one.
 */
public final class TaggedFields {
  public static final TaggedFields NONE = new TaggedFields(new byte[0]);

  private final byte[] encoded;

  private TaggedFields(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Copies the rest of {@code body}. It allocates nothing if no byte remains. */
  public static TaggedFields read(ByteBuf body) {
    if (!body.isReadable()) {
      return NONE;
    }
    int startIndex = body.readerIndex();
    for (int previousTag = 0; body.isReadable(); ) {
      int tag = Wire.readUnsignedByte(body);
      if (tag <= previousTag) {
        throw new MalformedFrameException("field tag is " + tag + ", expected over " + previousTag);
      }
      Wire.skipBytes(body);
      previousTag = tag;
    }
    return new TaggedFields(
        ByteBufUtil.getBytes(body, startIndex, body.readerIndex() - startIndex));
  }

  /** Writes one field. {@code tag} must exceed the tags that the frame already has. */
  public static void writeField(ByteBuf output, int tag, Consumer<ByteBuf> valueWriter) {
    ByteBuf value = Unpooled.buffer(Long.BYTES);
    valueWriter.accept(value);
    Wire.writeVarint(output.writeByte(tag), value.readableBytes());
    output.writeBytes(value);
  }

  /** Like {@link #writeField} with a value of type {@code var}, but allocates nothing. */
  public static void writeVarintField(ByteBuf output, int tag, long value) {
    int valueIndex = output.writeByte(tag).writeByte(0).writerIndex();
    Wire.writeVarint(output, value);
    output.setByte(valueIndex - 1, output.writerIndex() - valueIndex);
  }

  /** Returns these fields and one more, whose {@code tag} must be the highest. */
  public TaggedFields withField(int tag, Consumer<ByteBuf> valueWriter) {
    ByteBuf output = Unpooled.buffer().writeBytes(encoded);
    writeField(output, tag, valueWriter);
    return read(output);
  }

  public void write(ByteBuf output) {
    output.writeBytes(encoded);
  }

  /** Returns the value of the field with {@code tag}, or null if the frame has none. */
  public @Nullable ByteBuf findValue(int tag) {
    for (ByteBuf input = Unpooled.wrappedBuffer(encoded); input.isReadable(); ) {
      if (Wire.readUnsignedByte(input) == tag) {
        return input.readSlice(Wire.readLength(input));
      }
      Wire.skipBytes(input);
    }
    return null;
  }

  /** Returns the refusal of the first required field that is not in {@code knownTags}, or null. */
  public @Nullable ErrorDetail checkRequiredTags(Set<Integer> knownTags) {
    for (ByteBuf input = Unpooled.wrappedBuffer(encoded); input.isReadable(); ) {
      int tag = Wire.readUnsignedByte(input);
      if (tag % 2 == 1 && !knownTags.contains(tag)) {
        return ErrorDetail.of(
            ErrorCode.UNSUPPORTED_VERSION,
            "this node does not implement the required field " + tag + "; upgrade the cluster");
      }
      Wire.skipBytes(input);
    }
    return null;
  }
}
