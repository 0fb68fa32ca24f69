package io.tandemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdFramesTest {
  @ParameterizedTest
  @ValueSource(ints = {256, 2048, 65_535, 65_536, 65_537, 131_072, 600_000, 4 << 20})
  void restoresTheData(int length) throws DataFormatException {
    for (int mask : new int[] {0, 0x03, 0x1F}) {
      byte[] data = createData(length, mask);

      assertThat(Arrays.mismatch(decompress(compress(data), length), data)).isEqualTo(-1);
    }
  }

  @Test
  void leavesShortAndIncompressibleDataUnchanged() {
    assertThat(compress(new byte[255])).isNull();
    for (int length : new int[] {256, 2048, 100_000}) {
      assertThat(compress(createData(length, 0xFF))).isNull();
      assertThat(compress(createData(length, 0x7F))).as("a saving below an eighth").isNull();
    }
  }

  @Test
  void compressesLongRepetitionsOfRandomBytes() {
    byte[] part = createData(1001, 0xFF);
    ByteBuffer data = ByteBuffer.allocate(20 * part.length);
    IntStream.range(0, 20).forEach(unused -> data.put(part));

    assertThat(compress(data.array())).hasSizeLessThan(2 * part.length);
  }

  @Test
  void refusesFramesThatDecodersTreatDifferently() {
    byte[] data = createData(1 << 20, 0x03);
    byte[] frame = compress(data);
    assertInvalid(concatenate(frame, frame), data.length, "follow its end");
    assertInvalid(concatenate(frame, new byte[1]), data.length, "1 bytes follow its end");
    assertInvalid(ByteBufUtil.decodeHexDump("502a4d1800000000"), 0, "magic number");
    assertInvalid(Zstd.compress(new byte[300], 1), 300, "a checksum");
    try (ZstdCompressCtx context = new ZstdCompressCtx().setChecksum(true).setWindowLog(10)) {
      assertInvalid(context.compress(data), data.length, "a single segment");
    }
  }

  @Test
  void refusesABlockAboveTheFormatsLimit() {
    int length = 200_000;
    byte[] valid = compress(new byte[length]);
    ByteBuf frame = Unpooled.buffer().writeBytes(valid, 0, 9);
    frame.writeMediumLE(length << 3 | 3).writeByte(0).writeBytes(valid, valid.length - 4, 4);

    assertInvalid(ByteBufUtil.getBytes(frame), length, "orrupt");
  }

  @Test
  void producesNoMoreThanTheDeclaredLength() {
    byte[] frame = compress(new byte[4 << 20]);
    assertInvalid(frame, 2048, "its content size is 4194304; expected 2048");
    for (int length : new int[] {2048, 100_000, 1 << 20, (4 << 20) + 1}) {
      Unpooled.wrappedBuffer(frame).setIntLE(5, length);
      assertInvalid(frame, length, "");
    }
  }

  @Test
  void refusesEveryTruncatedFrame() {
    byte[] frame = compress(createData(2048, 0x0F));
    for (int length = 0; length < frame.length; length++) {
      assertInvalid(Arrays.copyOf(frame, length), 2048, "");
    }
  }

  @Test
  void mutatedFrameIsRefusedOrRestoresTheData() throws DataFormatException {
    Random random = new Random(1);
    int refusalCount = 0;
    for (int length : new int[] {300, 2048, 140_000}) {
      byte[] data = createData(length, 0x03);
      byte[] valid = compress(data);
      for (int round = 0; round < 1000; round++) {
        byte[] frame = valid.clone();
        for (int count = random.nextInt(3); count >= 0; count--) {
          frame[random.nextInt(random.nextBoolean() ? 32 : frame.length)] ^=
              (byte) (1 << random.nextInt(8));
        }
        try {
          assertThat(Arrays.mismatch(decompress(frame, length), data)).isEqualTo(-1);
        } catch (DataFormatException e) {
          refusalCount++;
        }
      }
      assertThat(decompress(valid, length)).as("the data after the refusals").isEqualTo(data);
    }
    assertThat(refusalCount).isGreaterThan(2900);
  }

  private static void assertInvalid(byte[] frame, int dataLength, String message) {
    assertThatThrownBy(() -> decompress(frame, dataLength))
        .isInstanceOf(DataFormatException.class)
        .hasMessageContaining(message);
  }

  private static byte[] createData(int length, int mask) {
    byte[] data = new byte[length];
    new Random(length).nextBytes(data);
    for (int i = 0; i < length; i++) {
      data[i] = (byte) (data[i] & mask);
    }
    return data;
  }

  private static byte[] compress(byte[] data) {
    return ZstdFrames.compress(concatenate(new byte[3], data), 3, data.length);
  }

  /** The output overflows if the consumer gets more than {@code dataLength} bytes. */
  private static byte[] decompress(byte[] frame, int dataLength) throws DataFormatException {
    ByteBuffer output = ByteBuffer.allocate(dataLength);
    ByteBuf source = Unpooled.wrappedBuffer(new byte[3], frame, new byte[3]);
    ZstdFrames.decompress(source, 3, frame.length, dataLength, output::put);
    assertThat(output.remaining()).isZero();
    return output.array();
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(first, second));
  }
}
