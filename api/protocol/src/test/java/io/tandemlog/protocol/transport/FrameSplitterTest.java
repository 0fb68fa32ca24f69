package io.tandemlog.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FrameSplitterTest implements ConnectionHandler {
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final FrameSplitter splitter = new FrameSplitter(allocator, this);
  private final List<String> events = new ArrayList<>();
  private Consumer<ByteBuf> bodyReader = body -> {};

  @Test
  void framesDoNotDependOnHowBytesArrive() {
    Random random = new Random(1);
    ByteBuf stream = Unpooled.buffer();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(13))];
      random.nextBytes(body);
      stream.writeInt(body.length + 1).writeByte(i).writeBytes(body);
      expected.add(i % 256 + " " + ByteBufUtil.hexDump(body));
    }
    while (stream.isReadable()) {
      int length = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(14)));
      assertThat(splitter.feed(stream.readRetainedSlice(length))).isTrue();
    }
    assertThat(events).isEqualTo(expected);
    assertThat(stream.refCnt()).isEqualTo(1);
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  @Test
  void lengthFieldDoesNotReserveMemory() {
    splitter.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    splitter.feed(Unpooled.buffer().writeInt(Limits.MAX_FRAME_BYTES).writeZero(100));
    assertThat(allocator.metric().usedHeapMemory()).isBetween(100L, 1000L);
    splitter.close();
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  @Test
  void httpResponseIsNamed() {
    assertThat(splitter.feed(Unpooled.copiedBuffer("HTTP/1.1 400", StandardCharsets.US_ASCII)))
        .isFalse();
    assertThat(events).singleElement().asString().contains("the port speaks HTTP");
  }

  @Test
  void lengthPastTheLimitIsMalformed() {
    assertThat(splitter.feed(Unpooled.buffer().writeInt(65_537))).isFalse();
    assertThat(events).containsExactly("frame length is 65537, expected 1 to 65536 bytes");
  }

  @Test
  void readPastTheBodyIsMalformedAndEndsTheStream() {
    bodyReader = Wire::readInt;
    assertThat(
            splitter.feed(
                Unpooled.buffer().writeInt(2).writeShort(0x0102).writeInt(1).writeByte(3)))
        .isFalse();
    assertThat(events).containsExactly("1 02", "the input ends before its last field");
  }

  @Test
  void defectOfTheHandlerIsNotBlamedOnTheInput() {
    bodyReader = body -> events.remove(5);
    assertThatThrownBy(() -> splitter.feed(Unpooled.buffer().writeInt(1).writeByte(1)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    events.add(frameType + " " + ByteBufUtil.hexDump(body));
    bodyReader.accept(body);
  }

  @Override
  public void onMalformedFrame(String description) {
    events.add(description);
  }

  @Override
  public void onOpen(Connection connection) {}

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {}
}
