package io.tandemlog.server.messages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.Arrays;

/**
 * A stream's name in UTF-8. Per-stream state extends it, so that a hash set needs no key object.
 */
public class StreamName {
  private final byte[] bytes;
  private final int hash;

  public StreamName(byte[] bytes) {
    this.bytes = bytes;
    this.hash = (int) Names.hashName(bytes);
  }

  protected StreamName(StreamName name) {
    this.bytes = name.bytes;
    this.hash = name.hash;
  }

  public static StreamName read(ByteBuf input) {
    return new StreamName(Wire.readBytes(input));
  }

  /** Reads a name, and returns its {@link #hashCode}. */
  public static int readHash(ArrayReader input) {
    int length = input.readVarintAsInt();
    return (int) Names.hashName(input.getArray(), input.skipBytes(length), length);
  }

  /** Like {@link #readHash(ArrayReader)}. It overwrites {@code buffer}, which must fit the name. */
  public static int readHash(ByteBuf input, byte[] buffer) {
    int length = Wire.readLength(input);
    input.readBytes(buffer, 0, length);
    return (int) Names.hashName(buffer, 0, length);
  }

  public final void writeName(ByteBuf output) {
    Wire.writeBytes(output, bytes);
  }

  /** Returns the name's bytes, which the caller must not change. */
  public final byte[] getBytes() {
    return bytes;
  }

  public final int getPartition(PartitionMap partitions) {
    return partitions.getPartitionId(bytes);
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof StreamName name
        && hash == name.hash
        && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public final int hashCode() {
    return hash;
  }

  @Override
  public final String toString() {
    return new String(bytes, UTF_8);
  }
}
