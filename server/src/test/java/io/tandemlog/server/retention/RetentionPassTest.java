package io.tandemlog.server.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.operation.RetentionRule;
import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.IndexWalk;
import io.tandemlog.server.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream of 100 records of 10 bytes, in two chunks, under a limit of 300 bytes. */
class RetentionPassTest {
  private static final StreamName NAME = new StreamName("inbox".getBytes(UTF_8));

  private final RetentionPass pass =
      new RetentionPass(List.of(new RetentionRule("", 0, 0, 300)), 1000);

  @ParameterizedTest
  @ValueSource(longs = {0, 20, 50, 60})
  void sizeLimitKeepsTheNewestRecords(long firstOffset) {
    assertThat(selectTrimOffsets(firstOffset, firstOffset)).containsExactly(70L);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 50, 70})
  void trimThatIsStoredBetweenTheWalksCostsNoRetainedRecord(long newFirstOffset) {
    assertThat(selectTrimOffsets(0, newFirstOffset)).allMatch(offset -> offset <= 70);
  }

  private List<Long> selectTrimOffsets(long firstOffsetInFirstWalk, long firstOffsetInSecondWalk) {
    walkChunks(pass::measureChunk, firstOffsetInFirstWalk);
    pass.computeCutoffs(1);
    walkChunks(pass::selectTrims, firstOffsetInSecondWalk);
    List<Long> offsets = new ArrayList<>();
    pass.drainTrims(trim -> offsets.add(((Operation.Trim) trim).firstOffset()));
    return offsets;
  }

  private static void walkChunks(IndexWalk.Visitor visitor, long firstOffset) {
    for (long start = 0; start < 100; start += 50) {
      IndexChunk chunk = new IndexChunk(start, 50);
      LongStream.range(start, start + 50)
          .forEach(offset -> chunk.set(offset, 1 + 10 * offset, 10, offset));
      visitor.visitChunk(NAME, chunk, Math.clamp(firstOffset, start, start + 50));
    }
  }
}
