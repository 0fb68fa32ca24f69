package io.tandemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VarintTest {

  @Test
  void encodingIsLeb128() {
    assertThat(ByteBufUtil.hexDump(encodeVarint(300))).isEqualTo("ac02");
    assertThat(ByteBufUtil.hexDump(encodeVarint(624_485))).isEqualTo("e58e26");
    assertThat(ByteBufUtil.hexDump(encodeVarint(-1))).isEqualTo("ffffffffffffffffff01");
  }

  @Test
  void valuesOfEveryWidthRoundTripInTheirMinimalSize() {
    Random random = new Random(1);
    for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
      long power = 1L << bitIndex;
      for (long value : new long[] {power - 1, power, power | (random.nextLong() & (power - 1))}) {
        ByteBuf encoded = encodeVarint(value);
        assertThat(Wire.readVarint(encoded)).isEqualTo(value);
        assertThat(encoded.readerIndex()).isEqualTo(Wire.getVarintSize(value));

        ByteBuf followed = Unpooled.buffer().writeBytes(encodeVarint(value));
        assertThat(Wire.readVarint(followed.writeLong(random.nextLong()))).isEqualTo(value);
        assertThat(followed.readableBytes()).isEqualTo(Long.BYTES);
      }
    }
  }

  @Test
  void bytesBeyondTheWriterIndexDoNotCompleteAValue() {
    ByteBuf input = Unpooled.buffer(16).writeBytes(encodeVarint(624_485));
    for (int length = 0; length < 3; length++) {
      input.setIndex(0, length);
      assertThatThrownBy(() -> Wire.readVarint(input)).isInstanceOf(MalformedFrameException.class);
    }
  }

  /** The buffer has no capacity beyond the expected size. */
  private static ByteBuf encodeVarint(long value) {
    ByteBuf output = Unpooled.buffer(0, Wire.getVarintSize(value));
    Wire.writeVarint(output, value);
    return output;
  }
}
