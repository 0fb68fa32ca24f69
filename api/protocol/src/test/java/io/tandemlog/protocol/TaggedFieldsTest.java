package io.tandemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class TaggedFieldsTest {
  @Property(seed = "1", tries = 200)
  void readsWhatWasWritten(
      @ForAll @Size(max = 6) Map<@IntRange(min = 1, max = 255) Integer, byte[]> values) {
    ByteBuf body = Unpooled.buffer();
    new TreeMap<>(values)
        .forEach(
            (tag, bytes) -> TaggedFields.writeField(body, tag, value -> value.writeBytes(bytes)));

    TaggedFields fields = TaggedFields.read(body);

    for (int tag = 0; tag < 256; tag++) {
      ByteBuf value = fields.findValue(tag);
      assertThat(value == null ? null : ByteBufUtil.getBytes(value)).isEqualTo(values.get(tag));
    }
    assertThat(fields.checkRequiredTags(values.keySet())).isNull();
    assertThat(fields.checkRequiredTags(Set.of()) != null)
        .isEqualTo(values.keySet().stream().anyMatch(tag -> tag % 2 == 1));
  }

  @Test
  void mutatedHelloIsMalformedOrKeepsItsFields() {
    ByteBuf original = Unpooled.buffer();
    Hello.ofClient(5, "token", new byte[2])
        .withField(100, value -> value.writeLong(1))
        .withField(101, value -> {})
        .withField(102, value -> value.writeZero(3))
        .writeFrame(original);
    original.skipBytes(Integer.BYTES + 1);
    Random random = new Random(1);
    int malformedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      ByteBuf body = original.copy();
      for (int i = random.nextInt(3); i >= 0; i--) {
        body.setByte(random.nextInt(body.writerIndex()), random.nextInt(256) >> random.nextInt(8));
      }
      Hello hello;
      try {
        hello = Hello.read(body.writerIndex(body.writerIndex() - random.nextInt(8)));
      } catch (MalformedFrameException e) {
        malformedCount++;
        continue;
      }
      ErrorDetail refusal = hello.checkVersion();
      assertThat(refusal == null || refusal.code() == ErrorCode.UNSUPPORTED_VERSION).isTrue();
      ByteBuf rewritten = Unpooled.buffer();
      hello.writeFrame(rewritten);
      assertThat(encodeValues(Hello.read(rewritten.skipBytes(Integer.BYTES + 1)).fields()))
          .isEqualTo(encodeValues(hello.fields()));
    }
    assertThat(malformedCount).isBetween(5_000, 45_000);
  }

  private static String encodeValues(TaggedFields fields) {
    ByteBuf output = Unpooled.buffer();
    for (int tag = 1; tag < 256; tag++) {
      ByteBuf found = fields.findValue(tag);
      if (found != null) {
        TaggedFields.writeField(output, tag, value -> value.writeBytes(found));
      }
    }
    return ByteBufUtil.hexDump(output);
  }
}
