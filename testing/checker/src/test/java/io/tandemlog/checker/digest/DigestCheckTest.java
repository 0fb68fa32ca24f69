package io.tandemlog.checker.digest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stream 0 sends ten exchanges to stream 1. Each test changes what the cluster then returns. */
class DigestCheckTest {
  private static final int SENDER = 0;
  private static final int RECEIVER = 1;
  private static final int STREAM_COUNT = 2;
  private static final int EXCHANGE_COUNT = 10;
  private static final int LENGTH = 61;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Stored(long timestamp, byte[] data) {}

  private final Violations violations = new Violations();
  private final AcknowledgedRecords acknowledged = new AcknowledgedRecords(STREAM_COUNT);
  private final List<Stored> receipts = new ArrayList<>();
  private final List<Stored> results = new ArrayList<>();

  @BeforeEach
  void commitExchanges() {
    for (int index = 0; index < EXCHANGE_COUNT; index++) {
      long resultId = RecordIds.createResultId(index, 3, false);
      long receiptId = RecordIds.toReceiptId(resultId);
      long timestamp = 1000 + 10L * index;
      receipts.add(new Stored(timestamp, Payloads.RANDOM.createPayload(receiptId, SENDER, LENGTH)));
      results.add(new Stored(timestamp, Payloads.RANDOM.createPayload(resultId, RECEIVER, LENGTH)));
      acknowledged.addRecord(SENDER, index, timestamp, receiptId, LENGTH);
      acknowledged.addRecord(RECEIVER, index, timestamp, resultId, LENGTH);
    }
  }

  @Test
  void acceptsCorrectHistory() {
    assertThat(verifyStreams()).isEmpty();
  }

  @Test
  void catchesLostTransaction() {
    receipts.removeLast();
    results.removeLast();
    assertThat(verifyStreams()).containsExactly("missing_record");
  }

  @Test
  void catchesDuplicatedTransaction() {
    results.add(new Stored(2000, results.get(4).data()));
    receipts.add(new Stored(2000, receipts.get(4).data()));
    assertThat(verifyStreams()).containsExactly("extra_record", "sender_order");
  }

  @Test
  void catchesHalfVisibleTransaction() {
    results.remove(4);
    assertThat(verifyStreams()).containsExactly("missing_record");
    assertThat(violations.getExamples()).allMatch(example -> example.contains("stream 1"));
  }

  @Test
  void catchesHalfOfUnacknowledgedTransaction() {
    long resultId = RecordIds.createResultId(99, 3, false);
    results.add(new Stored(2000, Payloads.RANDOM.createPayload(resultId, RECEIVER, LENGTH)));
    assertThat(verifyStreams()).containsExactly("extra_record");
  }

  @Test
  void catchesHalvesWithDifferentTimestamps() {
    results.set(4, new Stored(results.get(4).timestamp() + 1, results.get(4).data()));
    assertThat(verifyStreams()).containsExactly("mismatch");
  }

  @Test
  void catchesReorderedRecords() {
    Collections.swap(results, 4, 5);
    assertThat(verifyStreams()).containsExactly("mismatch", "stream_order");
  }

  @Test
  void catchesSenderOrderInSortedStream() {
    Stored earlier = receipts.get(4);
    Stored later = receipts.get(5);
    receipts.set(4, new Stored(earlier.timestamp(), later.data()));
    receipts.set(5, new Stored(later.timestamp(), earlier.data()));
    assertThat(verifyStreams()).containsExactly("mismatch", "sender_order");
  }

  @Test
  void catchesEveryFlippedBit() {
    byte[] data = results.get(4).data();
    for (int bit = 0; bit < LENGTH * Byte.SIZE; bit++) {
      data[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      followStream(RECEIVER, results, 0, EXCHANGE_COUNT);
      data[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    assertThat(violations.getCountsByKind()).isEqualTo(Map.of("content", LENGTH * 8L));
  }

  @Test
  void catchesTruncatedAndMisroutedRecords() {
    results.set(1, new Stored(1010, Arrays.copyOf(results.get(1).data(), 56)));
    results.set(2, new Stored(1020, new byte[0]));
    results.set(3, receipts.get(3));
    verifyStreams();
    assertThat(violations.getCountsByKind()).containsEntry("content", 3L);
  }

  @Test
  void catchesSkippedAndRepeatedOffsets() {
    FollowCheck follow = followStream(RECEIVER, results, 0, 3);
    follow.checkRecord(deliverRecord(results, 4));
    follow.checkRecord(deliverRecord(results, 4));
    assertThat(violations.getCountsByKind()).containsEntry("contiguity", 2L);
  }

  @Test
  void catchesObserverThatDisagreesWithOwner() {
    RunDigest digest = createDigest(1);
    results.set(9, new Stored(5000, results.get(9).data()));
    digest.addObserved(followStream(RECEIVER, results, 0, EXCHANGE_COUNT));
    digest.verify(violations);
    assertThat(violations.getExamples()).singleElement().asString().contains("observers");
  }

  @Test
  void comparesPartialFollowsWithReread() {
    FollowCheck before = followStream(RECEIVER, results, 0, 4);
    FollowCheck across = followStream(RECEIVER, results, 3, 7);
    results.set(4, new Stored(1041, results.get(4).data()));
    RereadCheck reread =
        new RereadCheck(RECEIVER, 0, List.of(before, across), Payloads.RANDOM, violations);
    IntStream.range(0, EXCHANGE_COUNT).forEach(i -> reread.checkRecord(deliverRecord(results, i)));
    assertThat(violations.getExamples()).singleElement().asString().contains("from offset 3");
  }

  @Test
  void comparesLastRecordAfterTrim() {
    FollowCheck owner = followStream(RECEIVER, results, 0, EXCHANGE_COUNT);
    new RereadCheck(RECEIVER, 9, List.of(owner), Payloads.RANDOM, violations)
        .checkRecord(deliverRecord(results, 9));
    assertThat(violations.getTotalCount()).isZero();
    results.set(9, new Stored(5000, results.get(9).data()));
    new RereadCheck(RECEIVER, 9, List.of(owner), Payloads.RANDOM, violations)
        .checkRecord(deliverRecord(results, 9));
    assertThat(violations.getCountsByKind()).containsOnlyKeys("mismatch");
  }

  @Test
  void ignoresOnlyStreamsWithUnknownOutcome() {
    receipts.removeLast();
    results.removeLast();
    RunDigest digest = createDigest(0);
    digest.excludeUnknown(SENDER);
    digest.verify(violations);
    assertThat(violations.getExamples()).isNotEmpty().allMatch(text -> text.contains("stream 1"));
  }

  @Test
  void balancesOnlyAfterAllMachinesAreMerged() {
    RunDigest senders = new RunDigest(STREAM_COUNT, 1);
    senders.addAcknowledged(acknowledged, _ -> 0);
    RunDigest owners = new RunDigest(STREAM_COUNT, 1);
    addOwners(owners);
    Violations unmerged = new Violations();
    senders.verify(unmerged);
    senders.addEncoded(owners.encode());
    senders.verify(violations);
    assertThat(unmerged.getTotalCount()).isPositive();
    assertThat(violations.getTotalCount()).isZero();
  }

  @Test
  void createsIncompressiblePayloads() {
    ByteBuffer payloads = ByteBuffer.allocate(100 * 2048);
    for (int index = 0; payloads.hasRemaining(); index++) {
      payloads.put(
          Payloads.RANDOM.createPayload(RecordIds.createResultId(index, 0, false), 7, 2048));
    }
    java.util.zip.Deflater deflater = new java.util.zip.Deflater(9);
    deflater.setInput(payloads.array());
    deflater.finish();
    assertThat(deflater.deflate(new byte[2 * payloads.capacity()]))
        .isGreaterThan(payloads.capacity());
    deflater.end();
  }

  private Set<String> verifyStreams() {
    createDigest(0).verify(violations);
    return violations.getCountsByKind().keySet();
  }

  private RunDigest createDigest(int receiverObserverCount) {
    RunDigest digest = new RunDigest(STREAM_COUNT, STREAM_COUNT);
    digest.addAcknowledged(acknowledged, stream -> stream == RECEIVER ? receiverObserverCount : 0);
    addOwners(digest);
    return digest;
  }

  private void addOwners(RunDigest digest) {
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      List<Stored> records = stream == SENDER ? receipts : results;
      digest.addStored(stream, records.size());
      digest.addDelivered(followStream(stream, records, 0, records.size()));
    }
  }

  private FollowCheck followStream(int stream, List<Stored> records, int start, int end) {
    FollowCheck follow = new FollowCheck(stream, Payloads.RANDOM, violations);
    follow.checkOpened(start, start, start);
    IntStream.range(start, end)
        .forEach(offset -> follow.checkRecord(deliverRecord(records, offset)));
    return follow;
  }

  private static DeliveredRecord deliverRecord(List<Stored> records, int offset) {
    Stored stored = records.get(offset);
    return new DeliveredRecord(offset, stored.timestamp(), 1, stored.timestamp(), stored.data());
  }
}
