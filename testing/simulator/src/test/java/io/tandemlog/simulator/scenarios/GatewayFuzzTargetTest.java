package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Runs the fuzz target, which makes its own assertions, on seeded frames that are almost valid. The
 * system property {@code gateway.corpus} names a directory that gets them as a corpus for Jazzer.
 */
class GatewayFuzzTargetTest {
  private static final long[] EDGE_VALUES = {
    0, 0, 1, 1, 2, 3, 100_000, Integer.MAX_VALUE, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE, -1
  };
  private static final List<String> ADMIN_COMMANDS =
      List.of("retention", "status", "init", "drain", "remove", "safe-to-stop");
  private static final List<String> ADMIN_ARGUMENTS =
      List.of(
          "",
          "{}",
          "[1]",
          "null",
          "{\"node\":\"x\"}",
          "{\"partitions\":[]}",
          "{\"prefix\":\"a\",\"remove\":{}}",
          "{\"prefix\":\"\",\"max_bytes\":1,\"max_age_s\":9223372036854775807}");

  private final Random random = new Random(1);

  @Test
  void mutatedFramesHarmOnlyTheirConnection() throws IOException {
    String corpusDirectory = System.getProperty("gateway.corpus");
    long recordCount = 0;
    for (int round = 0; round < Integer.getInteger("gateway.rounds", 150); round++) {
      byte[] input = createInput(round % 3);
      if (corpusDirectory != null) {
        Files.write(Path.of(corpusDirectory, "seed-" + round), input);
      }
      try {
        recordCount += GatewayFuzzTarget.runInput(input);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("input " + ByteBufUtil.hexDump(input), e);
      }
    }
    assertThat(recordCount).as("records that got past validation").isGreaterThan(150);
  }

  private byte[] createInput(int mutationCount) {
    ByteBuf input = Unpooled.buffer();
    for (int frameCount = 0; frameCount < 30; frameCount++) {
      ByteBuf body = Unpooled.buffer();
      input.writeByte(writeRandomBody(body)).writeByte(body.readableBytes()).writeBytes(body);
      // A malformed frame closes the connection, and would leave the rest of the input unread.
      if (random.nextInt(4) == 0) {
        input.writeByte(GatewayFuzzTarget.WAIT).writeByte(random.nextInt(40));
        input.writeByte(GatewayFuzzTarget.RECONNECT).writeByte(0);
      }
    }
    for (int i = 0; i < mutationCount; i++) {
      input.setByte(random.nextInt(input.writerIndex()), random.nextInt(256));
    }
    return ByteBufUtil.getBytes(input);
  }

  /** Returns the frame's type. */
  private int writeRandomBody(ByteBuf body) {
    return switch (random.nextInt(27)) {
      case 0 -> writeFields(body, FrameType.FINISHED, "vl0");
      case 1, 2 -> writeFields(body, FrameType.FOLLOW_OPEN, "isbbvsvv");
      case 3 -> writeFields(body, FrameType.FOLLOW_CREDIT, "ivv");
      case 4 -> writeFields(body, FrameType.FOLLOW_CLOSE, "i");
      case 5 -> writeFields(body, FrameType.DELIVERY_CREDIT, "v");
      case 6 -> writeFields(body, FrameType.STAT, "vb2sst");
      case 7 -> writeFields(body, FrameType.LIST_STREAMS, "vssit");
      case 8 -> writeFields(body, FrameType.TRIM, "vsvlt");
      case 9 ->
          random.nextInt(4) == 0
              ? writeFields(body, FrameType.DELETE, "vslt")
              : writeFields(body, FrameType.EXPLAIN, "vst");
      case 10 -> {
        Wire.writeString(body.writeByte(1), pickElement(ADMIN_COMMANDS));
        Wire.writeString(body, pickElement(ADMIN_ARGUMENTS));
        yield FrameType.ADMIN;
      }
      case 11, 12 ->
          writeFields(body, FrameType.COMMIT, "ibblls" + "s2" + "sb1sbll10s" + "s0020s0s" + "vv0t");
      case 13, 14 -> {
        byte[] frame = CompressedCommit.compressZeros(300);
        if (random.nextBoolean()) {
          frame[random.nextInt(frame.length)] = (byte) random.nextInt();
        }
        new CompressedCommit(
                1L + random.nextInt(8),
                random.nextBoolean() ? "k" : "",
                List.of(pickElement(GatewayFuzzTarget.STREAMS)),
                frame,
                random.nextInt(8) == 0 ? random.nextInt(3) : 1,
                random.nextInt(4) == 0 ? pickEdgeValue() : 300)
            .writeBody(body, pickEdgeValue());
        yield FrameType.COMMIT;
      }
      case 15 -> writeFields(body, FrameType.WATCH_OPEN, random.nextBoolean() ? "ist" : "i0");
      case 16 -> writeFields(body, FrameType.WATCH_CLOSE, "i");
      case 17, 18, 19 -> {
        RawClient.Commit.of(1L + random.nextInt(8), "x", pickElement(GatewayFuzzTarget.STREAMS))
            .writeBody(body, 0);
        TaggedFields.writeField(body, FieldTag.COMMIT_STREAM_CHANGES, this::writeStreamChanges);
        yield FrameType.COMMIT;
      }
      default -> {
        long sequence = 1L + random.nextInt(8);
        List<String> streams =
            random
                .ints(3, 0, GatewayFuzzTarget.STREAMS.size())
                .distinct()
                .mapToObj(GatewayFuzzTarget.STREAMS::get)
                .toList();
        new RawClient.Commit(
                sequence,
                random.nextInt(3) == 0 ? 1 : 0,
                sequence - 1,
                random.nextInt(4) == 0 ? "k" : "",
                "x",
                streams)
            .writeBody(body, pickEdgeValue());
        yield FrameType.COMMIT;
      }
    };
  }

  /**
   * Writes a varint, an id, a byte, a long, a stream, tagged fields or a literal digit for each
   * letter.
   */
  private int writeFields(ByteBuf body, int frameType, String fieldKinds) {
    for (int i = 0; i < fieldKinds.length(); i++) {
      switch (fieldKinds.charAt(i)) {
        case 'v' -> Wire.writeVarint(body, pickEdgeValue());
        case 'i' -> Wire.writeVarint(body, random.nextInt(10));
        case 'b' -> body.writeByte(random.nextInt(5));
        case 'l' -> body.writeLong(pickEdgeValue());
        case 's' -> Wire.writeString(body, pickElement(GatewayFuzzTarget.STREAMS));
        case 't' -> writeTaggedFields(body);
        default -> body.writeByte(fieldKinds.charAt(i) - '0');
      }
    }
    return frameType;
  }

  private void writeStreamChanges(ByteBuf value) {
    ByteBuf changes = Unpooled.buffer();
    List<List<String>> fieldKindsByTag =
        List.of(List.of("", "b"), List.of("ss", "ssss", "s", "v"), List.of("b", "v", "l"));
    for (int i = 0; i < fieldKindsByTag.size(); i++) {
      String fieldKinds = pickElement(fieldKindsByTag.get(i));
      if (random.nextBoolean()) {
        TaggedFields.writeField(changes, 2 * i + 1, field -> writeFields(field, 0, fieldKinds));
      }
    }
    writeFields(value, 0, pickElement(List.of("10", "10", "10", "vv")));
    value.writeByte(changes.readableBytes()).writeBytes(changes);
  }

  private void writeTaggedFields(ByteBuf body) {
    while (random.nextInt(4) == 0) {
      TaggedFields.writeField(body, random.nextInt(8), value -> value.writeLong(pickEdgeValue()));
    }
  }

  private long pickEdgeValue() {
    return EDGE_VALUES[random.nextInt(EDGE_VALUES.length)];
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
