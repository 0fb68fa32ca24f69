package io.tandemlog.checker.history;

import org.jspecify.annotations.Nullable;

/**
 * A record as a reader received it.
 *
 * @param clientId with {@code sequence}, the transaction id
 * @param contentId with {@code appendIndex}, the marker that the writer put into the record
 * @param dataHash null if the reader asked for headers only
 */
public record SeenRecord(
    String stream,
    long offset,
    long timestamp,
    long clientId,
    long sequence,
    String sender,
    int contentId,
    int appendIndex,
    int dataLength,
    @Nullable Integer dataHash) {}
