package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceSetTest {
  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1000, 0, 1L << 40, Long.MAX_VALUE - 2000})
  void hasExactlyItsSequences(long start) {
    SplittableRandom random = new SplittableRandom(1);
    for (int count : new int[] {0, 1, 10, 300, 10_000}) {
      long[] sequences = random.longs(count, start, start + 2000).toArray();
      long[] expected = Arrays.stream(sequences).sorted().distinct().toArray();

      SequenceSet set = SequenceSet.copyOf(sequences);

      assertThat(set.toArray()).isEqualTo(expected);
      assertThat(LongStream.rangeClosed(start, start + 2000).filter(set::contains).toArray())
          .isEqualTo(expected);
    }
  }

  @Test
  void historyOfAPipelinedClientIsSmallAndKeepsItsEncoding() {
    ByteBuf encoded = Unpooled.buffer();
    Wire.writeVarint(encoded, 0);
    Wire.writeVarint(encoded, 5000);
    long[] exceptions = LongStream.range(0, 1000).map(index -> 3 * index).toArray();
    Wire.writeVarints(encoded.writeLong(0).writeLong(0), exceptions);
    Wire.writeVarint(encoded, 0);
    ClientHistory history = new ClientHistory();
    ByteBuf written = Unpooled.buffer();

    history.readHeader(encoded.duplicate());
    history.write(written);

    assertThat(history.getHeapBytes()).isLessThan(exceptions.length);
    assertThat(written).isEqualTo(encoded);
  }
}
