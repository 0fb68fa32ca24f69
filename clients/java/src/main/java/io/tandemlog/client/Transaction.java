package io.tandemlog.client;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Appends, cursor operations and other changes of streams that take effect together or not at all.
 *
 * <p>The content is immutable. The object also identifies one commit: see {@link
 * TandemClient#commit(Transaction, java.time.Duration)}.
 */
public final class Transaction {
  final EncodedTransaction content;

  /** The latest submission. The monitor of {@link #content} guards it. */
  @Nullable PendingCommit submission;

  /** Whether a stopped sender has refused it. The monitor of {@link #content} guards it. */
  boolean wasRefused;

  private Transaction(EncodedTransaction content) {
    this.content = content;
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Returns the stream that scopes this transaction's order and idempotency key. */
  public String getSender() {
    return content.sender;
  }

  /** Returns whether this transaction is subject to its sender's order. */
  public boolean isOrdered() {
    return content.isOrdered;
  }

  public boolean hasIdempotencyKey() {
    return content.isKeyed;
  }

  /** Returns whether a client still holds and sends this transaction, as it may after a timeout. */
  public boolean isPending() {
    synchronized (content) {
      return submission != null && submission.result == null && submission.error == null;
    }
  }

  /**
   * Builds a transaction. An invalid name, an unpaired surrogate or an exceeded limit is reported
   * by the commit.
   */
  public static final class Builder {
    private final TransactionEncoder encoder = new TransactionEncoder();

    private Builder() {}

    /** Appends a record with a copy of {@code data}, so the caller may reuse the array at once. */
    public Builder append(String stream, byte[] data) {
      return append(stream, data, Map.of());
    }

    /** Appends {@code text} as UTF-8. */
    public Builder append(String stream, String text) {
      encoder.addTextRecord(stream, text);
      return this;
    }

    public Builder append(String stream, byte[] data, Map<String, String> headers) {
      return appendWithoutCopy(stream, data.clone(), headers);
    }

    /** Like {@code append}, but the caller must not change {@code data} before {@link #build}. */
    public Builder appendWithoutCopy(String stream, byte[] data, Map<String, String> headers) {
      encoder.addRecord(stream, data, headers);
      return this;
    }

    /** Requires that the record of the preceding {@code append} call gets exactly this offset. */
    public Builder expectOffset(long offset) {
      encoder.expectOffset(offset);
      return this;
    }

    /** Requires that the cursor has this value. A new cursor is 0. */
    public Builder expectCursor(String stream, String name, long value) {
      encoder.expectCursor(stream, name, value);
      return this;
    }

    public Builder setCursor(String stream, String name, long value) {
      encoder.setCursor(stream, name, value);
      return this;
    }

    /** Removes the cursor, which then counts as 0 again. It may also be checked. */
    public Builder removeCursor(String stream, String name) {
      encoder.removeCursor(stream, name);
      return this;
    }

    /**
     * Closes the stream after this transaction's records. Later appends fail with {@code
     * STREAM_CLOSED}, and follows end after the last record.
     */
    public Builder close(String stream) {
      encoder.closeStream(stream);
      return this;
    }

    /** Replaces all of the stream's metadata, which may have 4 KiB. */
    public Builder setMetadata(String stream, Map<String, String> metadata) {
      encoder.setMetadata(stream, metadata);
      return this;
    }

    /** Drops the records below {@code offset}, which must not include this transaction's own. */
    public Builder trim(String stream, long offset) {
      encoder.trimStream(stream, offset);
      return this;
    }

    /** Makes any later transaction with this sender and key return this one's result. */
    public Builder idempotencyKey(String key) {
      encoder.key = key;
      return this;
    }

    /**
     * Sets the sender. The default is the first stream appended to, or else the first cursor's, or
     * else the one with the lowest name.
     */
    public Builder sender(String stream) {
      encoder.sender = stream;
      return this;
    }

    /** With false, exempts the transaction from its sender's order. */
    public Builder ordered(boolean isOrdered) {
      encoder.isOrdered = isOrdered;
      return this;
    }

    Builder series(TransactionSeries series) {
      encoder.series = series;
      return sender(series.sender);
    }

    public Transaction build() {
      return new Transaction(encoder.encode());
    }

    /**
     * Like {@link #build}, but an ordered transaction joins the series that {@code seriesBySender}
     * returns for its sender.
     */
    public Transaction buildInSeries(Function<String, TransactionSeries> seriesBySender) {
      if (encoder.isOrdered) {
        series(seriesBySender.apply(encoder.getSender()));
      }
      return build();
    }
  }
}
