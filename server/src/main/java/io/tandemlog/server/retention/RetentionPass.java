package io.tandemlog.server.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.operation.RetentionRule;
import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the trims that a partition's rules call for, from two walks over its stored index: the
 * first measures sizes, and the second finds each stream's new first offset. Runs on a worker.
 */
final class RetentionPass {
  /** Ages are counted in buckets that grow by 1.6% each. */
  private static final double BUCKETS_PER_E_FOLD = 64;

  private static final int AGE_BUCKET_COUNT = 2048;
  private static final int MAX_OVERSIZED_STREAMS = 100_000;

  private final long nowMicros;
  private final List<RuleState> rules = new ArrayList<>();
  private final Map<StreamName, Excess> excessByStream = new HashMap<>();
  private final Map<StreamName, Long> trims = new LinkedHashMap<>();

  // The stream that the walk is in.
  private @Nullable StreamName stream;
  private @Nullable RuleState streamRule;
  private long streamBytes;
  private long streamFirstOffset;
  private long chunkCount;

  /**
   * The bytes to trim, counted from {@code offset}. A checkpoint can store a trim between the two
   * walks; counted from the new first offset, the same bytes would cut into the retained records.
   */
  private record Excess(long offset, long bytes) {}

  private static final class RuleState {
    final RetentionRule rule;
    final byte[] prefix;
    final long[] bytesByAge;
    long cutoffTimestamp;

    RuleState(RetentionRule rule, long nowMicros) {
      this.rule = rule;
      prefix = rule.prefix().getBytes(UTF_8);
      bytesByAge = new long[rule.maxBytes() > 0 ? AGE_BUCKET_COUNT : 0];
      cutoffTimestamp = rule.maxAgeMicros() > 0 ? nowMicros - rule.maxAgeMicros() : 0;
    }
  }

  RetentionPass(List<RetentionRule> configured, long nowMicros) {
    this.nowMicros = nowMicros;
    configured.forEach(rule -> rules.add(new RuleState(rule, nowMicros)));
    rules.sort(Comparator.comparingInt(state -> -state.prefix.length));
  }

  boolean needsSizes() {
    return rules.stream()
        .anyMatch(state -> state.rule.maxBytes() > 0 || state.rule.maxStreamBytes() > 0);
  }

  long getChunkCount() {
    return chunkCount;
  }

  boolean measureChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    RuleState state = enterStream(name);
    if (state == null) {
      return true;
    }
    streamFirstOffset = streamBytes == 0 ? liveOffset : streamFirstOffset;
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      streamBytes += chunk.getLength(offset);
      if (state.bytesByAge.length > 0) {
        double ageMillis = Math.max(0, nowMicros - chunk.getTimestamp(offset)) / 1000.0;
        int bucket = (int) (StrictMath.log1p(ageMillis) * BUCKETS_PER_E_FOLD);
        state.bytesByAge[Math.min(bucket, AGE_BUCKET_COUNT - 1)] += chunk.getLength(offset);
      }
    }
    long limit = state.rule.maxStreamBytes();
    if (limit > 0
        && streamBytes > limit
        && (excessByStream.size() < MAX_OVERSIZED_STREAMS || excessByStream.containsKey(name))) {
      excessByStream.put(name, new Excess(streamFirstOffset, streamBytes - limit));
    }
    return true;
  }

  /** Ends the first walk. Each partition keeps an equal share of a rule's total size. */
  void computeCutoffs(int partitionCount) {
    stream = null;
    for (RuleState state : rules) {
      long remainingBytes = state.rule.maxBytes() / partitionCount;
      for (int bucket = 0; bucket < state.bytesByAge.length && remainingBytes >= 0; bucket++) {
        remainingBytes -= state.bytesByAge[bucket];
        if (remainingBytes < 0) {
          // The bucket that crosses the limit is kept, so that at least the limit is retained.
          long ageMicros = (long) (1000 * StrictMath.expm1((bucket + 1) / BUCKETS_PER_E_FOLD));
          state.cutoffTimestamp = Math.max(state.cutoffTimestamp, nowMicros - ageMicros);
        }
      }
    }
  }

  boolean selectTrims(StreamName name, IndexChunk chunk, long liveOffset) {
    RuleState state = enterStream(name);
    if (state == null) {
      return true;
    }
    Excess excess = excessByStream.get(name);
    long excessBytes = excess != null && excess.offset == liveOffset ? excess.bytes : 0;
    long offset = liveOffset;
    while (offset < chunk.getEndOffset()
        && (excessBytes > 0 || chunk.getTimestamp(offset) < state.cutoffTimestamp)) {
      excessBytes -= chunk.getLength(offset++);
    }
    if (offset > liveOffset) {
      trims.put(name, offset);
      excessByStream.replace(name, new Excess(offset, excessBytes));
    }
    return true;
  }

  /** Passes on the trims that were selected since the last call, and returns whether any were. */
  boolean drainTrims(Consumer<Operation> sink) {
    boolean hasTrims = !trims.isEmpty();
    trims.forEach((name, offset) -> sink.accept(new Operation.Trim(name, offset)));
    trims.clear();
    return hasTrims;
  }

  /** Returns the rule with the longest prefix that matches {@code name}. */
  private @Nullable RuleState enterStream(StreamName name) {
    chunkCount++;
    if (stream == null || !name.equals(stream)) {
      stream = name;
      streamBytes = 0;
      streamRule =
          rules.stream()
              .filter(state -> startsWith(name.getBytes(), state.prefix))
              .findFirst()
              .orElse(null);
    }
    return streamRule;
  }

  private static boolean startsWith(byte[] name, byte[] prefix) {
    return name.length >= prefix.length
        && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
  }
}
