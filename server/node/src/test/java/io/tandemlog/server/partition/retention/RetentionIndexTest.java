package io.tandemlog.server.partition.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored index of one partition, compared with lists of its records. */
class RetentionIndexTest {
  private static final int PARTITION_ID = 3;
  private static final int RECORD_BYTES = 10;
  private static final int BATCH_BYTES = 60_000;

  private final MemoryStore store = new MemoryStore();
  private final RetentionIndex index = new RetentionIndex(PARTITION_ID);
  private final Map<String, ModelStream> streams = new TreeMap<>();
  private final Set<ModelStream> changedStreams = new LinkedHashSet<>();
  private final KeyValueReader countingReader = new CountingReader();
  private final IndexTable table = new IndexTable(countingReader, PARTITION_ID);
  private long clock;
  private long readCount;
  private long seekCount;

  private static final class ModelStream {
    final StreamName name;
    final List<Long> timestamps = new ArrayList<>();
    int firstOffset;
    int storedEndOffset;

    ModelStream(String name) {
      this.name = new StreamName(name.getBytes(UTF_8));
    }
  }

  private final class CountingReader implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      readCount++;
      seekCount++;
      return store.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
      seekCount++;
      store.scan(
          startKey,
          endKey,
          (key, value) -> {
            readCount++;
            return visitor.test(key, value);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void indexIsExactWhenCheckpointsInterruptItsBuild(int seed) {
    Random random = new Random(seed);
    // With few streams, a step of the build ends in the middle of a stream.
    int streamCount = seed % 2 == 0 ? 30 : 4000;
    RetentionPolicy policy = RetentionPolicy.EMPTY.withRule("", new RetentionRule("", 0, 1, 0));
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < 30; i++) {
        changeRandomStreams(random, streamCount);
        writeCheckpoint();
      }
      String prefix = List.of("s", "s1", "s12", "s2").get(random.nextInt(4));
      RetentionRule rule = new RetentionRule(prefix, 0, random.nextInt(2), 25L * random.nextInt(3));
      policy = policy.withRule(prefix, random.nextInt(4) == 0 ? null : rule);
      while (!advanceBuild(policy)) {
        changeRandomStreams(random, streamCount);
        writeCheckpoint();
      }

      SizeMeter meter = new SizeMeter(policy);
      for (int i = 0; i < 4; i++) {
        changeRandomStreams(random, streamCount);
        assertSizes(meter, policy);
        if (i % 2 == 1) {
          writeCheckpoint();
        }
      }
      long cutoff = random.nextLong(clock);
      assertThat(selectTrims(policy, cutoff)).isEqualTo(computeExpectedTrims(policy, cutoff));
    }

    advanceBuild(RetentionPolicy.EMPTY);
    assertThat(
            store.containsAny(
                StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE),
                StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE + 1)))
        .isFalse();
  }

  @Test
  void readsFollowTheTrimmedStreamsAndNotAllStreams() {
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 1, 1, 1000)));
    advanceBuild(policy);
    IntStream.range(0, 20_000).forEach(i -> appendRecord("s" + i));
    writeCheckpoint();

    readCount = 0;
    Map<String, Long> trims = selectTrims(policy, 10);
    trims.forEach((name, offset) -> trimStream(name, offset.intValue()));
    writeCheckpoint();

    assertThat(trims).hasSize(10);
    assertThat(selectTrims(policy, 10)).isEmpty();
    // For each stream, the pass and the checkpoint may each step over 16 chunks of other streams.
    assertThat(readCount).isLessThan(trims.size() * 2L * (16 + 4));
  }

  @Test
  void massExpirySharesEachSeekAmongManyStreams() {
    int streamCount = 40_000;
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 1, 1, 0)));
    advanceBuild(policy);
    new Random(1).longs(streamCount).forEach(id -> appendRecord("s" + id));
    writeCheckpoint();
    SizeMeter meter = new SizeMeter(policy);
    SizeMeter.BuiltRange range =
        meter.measureSizes(table, index.listUnstoredTrims()).ranges().getFirst();
    RetentionPass pass = new RetentionPass(range, clock, 2 << 20);

    seekCount = 0;
    while (!pass.isFinished()) {
      pass.selectTrims(table)
          .forEachTrim((name, offset) -> trimStream(name.toString(), offset.intValue()));
      meter.measureSizes(table, index.listUnstoredTrims());
    }

    assertThat(seekCount).isLessThan(streamCount / 50);
    assertThat(streams.values()).allMatch(stream -> stream.firstOffset == 1);
    assertSizes(meter, policy);
  }

  @Test
  void trimThatIsStoredAfterItWasListedIsSubtractedOnce() {
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 0, 1, 0)));
    advanceBuild(policy);
    List.of("s", "s", "s").forEach(this::appendRecord);
    // With one timestamp, the records share a bucket, from which a second subtraction would take.
    requireNonNull(streams.get("s")).timestamps.replaceAll(_ -> 1L);
    writeCheckpoint();
    trimStream("s", 1);
    RetentionIndex.UnstoredTrims unstored = index.listUnstoredTrims();

    writeCheckpoint();

    assertThat(
            new SizeMeter(policy)
                .measureSizes(table, unstored)
                .sizes()
                .selectSizes(listPrefixes(policy))
                .values())
        .extracting(size -> size.histogram().getTotalBytes())
        .containsExactly(2L * RECORD_BYTES);
  }

  @Test
  void cutoffThatIsSubtractedDuringItsCheckpointIsMeasuredAgain() {
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 0, 1, 0)));
    advanceBuild(policy);
    List.of("trimmed", "kept").forEach(name -> appendRecord(name).timestamps.set(0, 1L));
    writeCheckpoint();
    trimStream("trimmed", 1);
    StreamName name = requireNonNull(streams.get("trimmed")).name;
    index.recordAppliedPage(new RetentionPass.Page(1, Map.of(name, 1L), Map.of()));
    SizeMeter meter = new SizeMeter(policy);
    writeCheckpointBatch();
    meter.measureSizes(table, index.listUnstoredTrims());

    index.finishCheckpoint();

    assertSizes(meter, policy);
  }

  @Test
  void histogramsOfManyRulesShareOneResolution() {
    RetentionPolicy policy =
        RetentionPolicy.ofRules(
            IntStream.range(1000, 2000)
                .mapToObj(tenant -> new RetentionRule(tenant + "/", 0, 1 << 30, 0))
                .toList());
    while (!advanceBuild(policy)) {
      assertThat(streams).isEmpty();
    }
    for (int i = 0; i < 200; i++) {
      policy.rules().forEach(rule -> appendRecord(rule.prefix()));
    }
    writeCheckpoint();

    // A bucket takes 3 bytes here, and 16 on the heap.
    for (RangeSummary summary : table.readSummaries().getAll()) {
      assertThat(summary.encode().length).isLessThan(300);
    }
    assertSizes(new SizeMeter(policy), policy);
  }

  @Test
  void repeatedPassSkipsTheStreamsThatItHasEmptied() {
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 1, 0, 0)));
    advanceBuild(policy);
    List.of("busy", "finished", "busy").forEach(this::appendRecord);
    writeCheckpoint();
    RetentionPass pass =
        new RetentionPass(
            new SizeMeter(policy)
                .measureSizes(table, index.listUnstoredTrims())
                .ranges()
                .getFirst(),
            2,
            BATCH_BYTES);
    assertThat(pass.selectTrims(table).expiries()).hasToString("{busy=1, finished=1}");

    pass.repeatIfDue(3);

    assertThat(pass.selectTrims(table).expiries()).hasToString("{busy=2}");
  }

  @Test
  void builtStreamsShareKeysAndExpireExactly() {
    int streamCount = 10_000;
    Random random = new Random(1);
    random.ints(2L * streamCount, 0, streamCount).forEach(id -> appendRecord("s" + id));
    writeCheckpoint();
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 1, 0, 0)));
    while (!advanceBuild(policy)) {
      assertThat(selectTrims(policy, clock)).isEmpty();
    }
    assertThat(countIndexKeys()).isLessThan(streamCount / 20);

    for (long cutoff : List.of(1L, 30L, 1000L, clock / 2, clock - 1, clock)) {
      Map<String, Long> trims = selectTrims(policy, cutoff);
      assertThat(trims).isNotEmpty().isEqualTo(computeExpectedTrims(policy, cutoff));
      trims.forEach((name, offset) -> trimStream(name, offset.intValue()));
      writeCheckpoint();
    }

    assertThat(countIndexKeys()).as("only the summary remains").isEqualTo(1);
  }

  @Test
  void streamThatIsTrimmedWhileItIsBuiltKeepsOneEntry() {
    appendRecord("a");
    for (int i = 0; i < 2100; i++) {
      appendRecord("long");
      writeCheckpoint();
    }
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 1, 0, 0)));
    assertThat(advanceBuild(policy)).isFalse();
    trimStream("long", 2090);
    writeCheckpoint();
    assertThat(advanceBuild(policy)).isTrue();
    assertThat(selectTrims(policy, clock)).isEqualTo(Map.of("a", 1L, "long", 2100L));

    trimStream("long", 2100);
    writeCheckpoint();

    assertThat(selectTrims(policy, clock)).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void meterReadsOnlyTheTrimsThatPassACutoff() {
    RetentionPolicy policy = RetentionPolicy.ofRules(List.of(new RetentionRule("", 0, 1, 0)));
    advanceBuild(policy);
    // With under 256 records, each has its own bucket, so the sizes are exact.
    IntStream.range(0, 200).forEach(i -> appendRecord("s" + i % 100));
    writeCheckpoint();
    SizeMeter meter = new SizeMeter(policy);
    SizeMeter.BuiltRange range =
        meter.measureSizes(table, index.listUnstoredTrims()).ranges().getFirst();
    RetentionPass.Page page = new RetentionPass(range, 100, BATCH_BYTES).selectTrims(table);
    page.forEachTrim((name, offset) -> trimStream(name.toString(), offset.intValue()));
    trimStream("s7", 2);
    index.recordAppliedPage(page);
    trimStream("s70", 2);

    readCount = 0;
    assertSizes(meter, policy);

    assertThat(readCount).isLessThan(5);
  }

  @Test
  void pageIsNotStoredByACheckpointThatBeganBeforeIt() {
    RetentionPass.Page page =
        new RetentionPass.Page(1, Map.of(appendRecord("s").name, 1L), Map.of());
    writeCheckpoint();
    var _ = index.startCheckpoint(store);
    trimStream("s", 1);
    long trimChangeCount = index.recordAppliedPage(page);

    index.finishCheckpoint();
    assertThat(index.areTrimsStored(trimChangeCount)).isFalse();

    writeCheckpoint();
    assertThat(index.areTrimsStored(trimChangeCount)).isTrue();
  }

  private int countIndexKeys() {
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE),
        StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE + 1),
        (key, _) -> keys.add(key));
    return keys.size();
  }

  private void changeRandomStreams(Random random, int streamCount) {
    for (int i = 0; i < 60; i++) {
      String name = "s" + random.nextInt(streamCount);
      ModelStream stream = appendRecord(name);
      if (random.nextInt(10) == 0) {
        int endOffset = stream.timestamps.size();
        trimStream(
            name,
            random.nextInt(100) == 0
                ? endOffset
                : Math.min(endOffset, stream.firstOffset + random.nextInt(1, 4)));
      }
    }
  }

  private ModelStream appendRecord(String name) {
    ModelStream stream = streams.computeIfAbsent(name, ModelStream::new);
    stream.timestamps.add(++clock);
    changedStreams.add(stream);
    return stream;
  }

  private void trimStream(String name, int firstOffset) {
    ModelStream stream = requireNonNull(streams.get(name));
    index.recordTrim(stream.name, stream.firstOffset, firstOffset);
    stream.firstOffset = firstOffset;
    changedStreams.add(stream);
  }

  private void writeCheckpoint() {
    writeCheckpointBatch();
    index.finishCheckpoint();
  }

  private void writeCheckpointBatch() {
    Function<KeyValueStore.Batch, IndexUpdate> updater = index.startCheckpoint(countingReader);
    store.write(
        batch -> {
          IndexUpdate update = updater.apply(batch);
          changedStreams.forEach(stream -> storeStream(stream, batch, update));
          update.storeTotals();
        });
    changedStreams.clear();
  }

  private static void storeStream(
      ModelStream stream, KeyValueStore.Batch batch, IndexUpdate update) {
    int startOffset = stream.storedEndOffset;
    int endOffset = stream.timestamps.size();
    IndexChunk chunk = new IndexChunk(startOffset, endOffset - startOffset);
    IntStream.range(startOffset, endOffset)
        .forEach(offset -> chunk.set(offset, 1, RECORD_BYTES, 0, stream.timestamps.get(offset)));
    chunk.store(batch, PARTITION_ID, stream.name);
    ByteBuf state = Unpooled.buffer();
    new StreamState(stream.firstOffset, endOffset, false, Map.of()).write(state);
    batch.put(PartitionKeys.getStreamKey(PARTITION_ID, stream.name), ByteBufUtil.getBytes(state));
    update.addStream(stream.name, stream.firstOffset, chunk);
    stream.storedEndOffset = endOffset;
  }

  private boolean advanceBuild(RetentionPolicy policy) {
    return IndexBuildStep.advanceIndex(
        store, Exemption.RECOVERY, PARTITION_ID, NameRange.listRanges(policy).keySet());
  }

  private static List<String> listPrefixes(RetentionPolicy policy) {
    return policy.rules().stream().map(RetentionRule::prefix).toList();
  }

  private void assertSizes(SizeMeter meter, RetentionPolicy policy) {
    Map<String, Long> expectedBytes = new TreeMap<>();
    streams.forEach(
        (name, stream) -> {
          RetentionRule rule = policy.findMatchingRule(name);
          long recordCount = (long) stream.storedEndOffset - stream.firstOffset;
          if (rule != null && rule.maxBytes() > 0 && recordCount > 0) {
            expectedBytes.merge(rule.prefix(), recordCount * RECORD_BYTES, Long::sum);
          }
        });
    Map<String, Long> measuredBytes = new TreeMap<>();
    meter
        .measureSizes(table, index.listUnstoredTrims())
        .sizes()
        .selectSizes(listPrefixes(policy))
        .forEach((prefix, size) -> measuredBytes.put(prefix, size.histogram().getTotalBytes()));
    measuredBytes.values().removeIf(byteCount -> byteCount == 0);
    assertThat(measuredBytes).isEqualTo(expectedBytes);
  }

  private Map<String, Long> selectTrims(RetentionPolicy policy, long cutoff) {
    Map<String, Long> trims = new TreeMap<>();
    for (SizeMeter.BuiltRange range :
        new SizeMeter(policy).measureSizes(table, index.listUnstoredTrims()).ranges()) {
      RetentionPass pass = new RetentionPass(range, cutoff, BATCH_BYTES);
      while (!pass.isFinished()) {
        pass.selectTrims(table)
            .forEachTrim((name, offset) -> trims.merge(name.toString(), offset, Math::max));
      }
    }
    return trims;
  }

  private Map<String, Long> computeExpectedTrims(RetentionPolicy policy, long cutoff) {
    Map<String, Long> trims = new TreeMap<>();
    streams.forEach(
        (name, stream) -> {
          RetentionRule rule = policy.findMatchingRule(name);
          int endOffset = stream.timestamps.size();
          for (int offset = stream.firstOffset;
              rule != null && rule.hasLimit() && offset < endOffset;
              offset++) {
            long remainingBytes = (long) (endOffset - offset) * RECORD_BYTES;
            if (stream.timestamps.get(offset) <= cutoff
                || (rule.maxStreamBytes() > 0 && remainingBytes > rule.maxStreamBytes())) {
              trims.put(name, offset + 1L);
            }
          }
        });
    return trims;
  }
}
