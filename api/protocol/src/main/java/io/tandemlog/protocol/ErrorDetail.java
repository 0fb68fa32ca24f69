package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * An error as it travels on the wire.
 *
 * @param stream the stream concerned, or empty
 * @param condition {@code expected_offset}, {@code cursor:NAME}, {@code idempotency_key} or empty
 * @param actualValue the value that the condition found; the first offset for a trimmed offset
 */
public record ErrorDetail(
    ErrorCode code, String message, String stream, String condition, long actualValue) {
  /** The condition of the error that refuses a revoked or an expired token for good. */
  public static final String REVOKED_CONDITION = "revoked";

  /** The condition of {@code UNAVAILABLE} for a partition that has no leader, and elects none. */
  public static final String OUTAGE_CONDITION = "outage";

  /** The {@code actualValue} of a failed condition on a stream that the caller may not read. */
  public static final long HIDDEN_VALUE = Long.MIN_VALUE;

  /** The refusal of every request while a backup is being restored. */
  public static final ErrorDetail RESTORE_RUNNING =
      of(
          ErrorCode.UNAVAILABLE,
          "a backup is being restored into this cluster; if \"tandem backup restore\" was interrupted, repeat it");

  public static ErrorDetail of(ErrorCode code, String message) {
    return new ErrorDetail(code, message, "", "", 0);
  }

  /** Returns the error for a {@code quantity}, such as "record count", that is past its limit. */
  public static ErrorDetail ofLimit(String quantity, long actualValue, long limit) {
    String message = quantity + " is " + actualValue + ", which exceeds the limit of " + limit;
    return new ErrorDetail(ErrorCode.LIMIT_EXCEEDED, message, "", "", actualValue);
  }

  /** Returns the error for an {@code offset} below the stream's {@code firstOffset}. */
  public static ErrorDetail ofTrimmed(String stream, long offset, long firstOffset) {
    String message =
        "offset " + offset + " of stream \"" + stream + "\" is trimmed; the first offset is ";
    return new ErrorDetail(
        ErrorCode.OFFSET_TRIMMED, message + firstOffset, stream, "", firstOffset);
  }

  public static ErrorDetail ofDamaged(String stream, long offset) {
    String message =
        "offset %d of stream \"%s\" is damaged on every running replica; start any stopped one, or continue at offset %d"
            .formatted(offset, stream, offset + 1);
    return new ErrorDetail(ErrorCode.RECORD_DAMAGED, message, stream, "", offset);
  }

  public static ErrorDetail ofInvalidZstdFrame(String stream, long offset, Exception cause) {
    String message =
        "the zstd frame at offset %d of stream \"%s\" is invalid: %s"
            .formatted(offset, stream, cause.getMessage());
    return new ErrorDetail(ErrorCode.RECORD_DAMAGED, message, stream, "", offset);
  }

  public static ErrorDetail ofDeleted(String stream) {
    return new ErrorDetail(
        ErrorCode.STREAM_DELETED, "stream \"" + stream + "\" is deleted", stream, "", 0);
  }

  public static ErrorDetail ofExpired(String stream) {
    return new ErrorDetail(
        ErrorCode.STREAM_DELETED, "stream \"" + stream + "\" has expired", stream, "", 0);
  }

  public static ErrorDetail ofClosed(String stream) {
    return new ErrorDetail(
        ErrorCode.STREAM_CLOSED, "stream \"" + stream + "\" is closed", stream, "", 0);
  }

  /** Returns the error that ends a follow at {@code offset}, before its deleted stream's end. */
  public static ErrorDetail ofDeletedUnread(String stream, long offset, long endOffset) {
    String message =
        "stream \""
            + stream
            + "\" was deleted before offsets "
            + offset
            + " to "
            + (endOffset - 1)
            + " were delivered";
    return new ErrorDetail(ErrorCode.OFFSET_TRIMMED, message, stream, "", endOffset);
  }

  /** Returns the error for a position that may follow other records than the stream has. */
  public static ErrorDetail ofChangedHistory(String stream, String cause) {
    String message =
        "stream \"%s\" may now have other records at offsets that were delivered, because %s"
            .formatted(stream, cause);
    return new ErrorDetail(ErrorCode.HISTORY_CHANGED, message, stream, "", 0);
  }

  public static ErrorDetail ofNotFound(String stream) {
    String message =
        "no such stream: \"" + stream + "\" has never had a record or a cursor, or has expired";
    return new ErrorDetail(ErrorCode.STREAM_NOT_FOUND, message, stream, "", 0);
  }

  public static ErrorDetail read(ByteBuf input) {
    return new ErrorDetail(
        ErrorCode.fromWireCode(Wire.readVarintAsInt(input)),
        Wire.readString(input),
        Wire.readString(input),
        Wire.readString(input),
        Wire.readLong(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, code.getWireCode());
    Wire.writeString(output, message);
    Wire.writeString(output, stream);
    Wire.writeString(output, condition);
    output.writeLong(actualValue);
  }
}
