package io.tandemlog.bench.follows;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.ArrayDeque;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** The names of the followed streams, and the records in them. */
final class StreamData {
  static final int NAME_BYTES = 14;

  private static final String NAME_PREFIX = "agent-";
  private static final int FIRST_NAME_NUMBER = 10_000_000;
  private static final int MAX_TRANSACTION_STREAMS = 256;
  private static final int TARGET_TRANSACTION_BYTES = 256 << 10;
  private static final int MAX_PENDING_TRANSACTIONS = 64;

  private StreamData() {}

  static String getStreamName(int streamIndex) {
    return NAME_PREFIX + (FIRST_NAME_NUMBER + streamIndex);
  }

  static int getStreamIndex(String name) {
    return Integer.parseInt(name, NAME_PREFIX.length(), name.length(), 10) - FIRST_NAME_NUMBER;
  }

  /** Appends {@code recordsPerStream} records to each of the first {@code streamCount} streams. */
  static void appendRecords(
      TandemClient client, int streamCount, long recordsPerStream, int recordBytes)
      throws InterruptedException {
    byte[] data = new byte[recordBytes];
    new Random(1).nextBytes(data);
    int batchCount = Math.clamp(TARGET_TRANSACTION_BYTES / recordBytes, 1, MAX_TRANSACTION_STREAMS);
    ArrayDeque<CompletableFuture<CommitResult>> pending = new ArrayDeque<>();
    for (long round = 0; round < recordsPerStream; round++) {
      for (int start = 0; start < streamCount; start += batchCount) {
        Transaction.Builder builder = Transaction.builder().ordered(false);
        for (int i = start; i < Math.min(streamCount, start + batchCount); i++) {
          builder.append(getStreamName(i), data);
        }
        pending.add(client.commitWhenWritable(builder.build()));
        if (pending.size() >= MAX_PENDING_TRANSACTIONS) {
          pending.remove().join();
        }
      }
    }
    pending.forEach(CompletableFuture::join);
  }
}
