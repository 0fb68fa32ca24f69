package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.schema.RetentionRuleProto;

/**
 * Limits for the streams whose longest matching prefix is {@code prefix}. A limit of 0 is off.
 *
 * @param maxBytes the limit for all those streams together, over all partitions, for one replica
 * @param maxStreamBytes the limit for each of those streams
 * @param maxIdleMicros the time without a change after which a whole stream expires
 * @param archiveAfterMicros the age at which records move to the archive. It trims nothing.
 */
public record RetentionRule(
    String prefix,
    long maxAgeMicros,
    long maxBytes,
    long maxStreamBytes,
    long maxIdleMicros,
    long archiveAfterMicros) {
  public RetentionRule(String prefix, long maxAgeMicros, long maxBytes, long maxStreamBytes) {
    this(prefix, maxAgeMicros, maxBytes, maxStreamBytes, 0, 0);
  }

  /** Returns the change that removes the rule for {@code prefix}. */
  public static RetentionRule createRemoval(String prefix) {
    return new RetentionRule(prefix, -1, 0, 0);
  }

  /** Reads the layout of data formats 1 to 5, which has only the first three limits. */
  public static RetentionRule read(ByteBuf input) {
    return new RetentionRule(
        Wire.readString(input), input.readLong(), input.readLong(), input.readLong());
  }

  public void write(ByteBuf output) {
    Wire.writeString(output, prefix);
    output.writeLong(maxAgeMicros).writeLong(maxBytes).writeLong(maxStreamBytes);
  }

  public static RetentionRule fromProto(RetentionRuleProto proto) {
    return new RetentionRule(
        proto.getPrefix(),
        proto.getMaxAgeMicros(),
        proto.getMaxBytes(),
        proto.getMaxStreamBytes(),
        proto.getMaxIdleMicros(),
        proto.getArchiveAfterMicros());
  }

  public RetentionRuleProto toProto() {
    return RetentionRuleProto.newBuilder()
        .setPrefix(prefix)
        .setMaxAgeMicros(maxAgeMicros)
        .setMaxBytes(maxBytes)
        .setMaxStreamBytes(maxStreamBytes)
        .setMaxIdleMicros(maxIdleMicros)
        .setArchiveAfterMicros(archiveAfterMicros)
        .build();
  }

  public boolean isRemoval() {
    return maxAgeMicros < 0;
  }

  public boolean hasLimit() {
    return hasRecordLimit() || maxIdleMicros > 0;
  }

  /** Returns whether it trims single records. */
  public boolean hasRecordLimit() {
    return maxAgeMicros > 0 || maxBytes > 0 || maxStreamBytes > 0;
  }
}
