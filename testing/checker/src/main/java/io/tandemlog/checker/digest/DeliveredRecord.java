package io.tandemlog.checker.digest;

/** A record as a follow received it. The transaction id is ({@code clientId}, {@code sequence}). */
@SuppressWarnings(
    "ArrayRecordComponent") // Never compared; a copy would double the cost of a check.
public record DeliveredRecord(
    long offset, long timestamp, long clientId, long sequence, byte[] data) {}
