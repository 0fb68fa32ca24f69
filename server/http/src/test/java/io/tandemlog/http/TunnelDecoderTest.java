package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TunnelDecoderTest {
  private static final int MAX_FRAME_BYTES = 64 << 10;

  private final EmbeddedChannel channel = new EmbeddedChannel(new TunnelDecoder(MAX_FRAME_BYTES));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 13, 4096, 1 << 20})
  void decodesFramesInOrderWhereverTheInputIsSplit(int pieceBytes) {
    String medium = "0123456".repeat(100);
    String large = "abcdefgh".repeat(MAX_FRAME_BYTES / 8);
    ByteBuf input =
        encodeFrames(
            new BinaryWebSocketFrame(false, 0, toBuffer("first")),
            new PingWebSocketFrame(toBuffer("ping")),
            new ContinuationWebSocketFrame(toBuffer(medium)),
            new BinaryWebSocketFrame(toBuffer("")),
            new PongWebSocketFrame(toBuffer("ignored")),
            new PingWebSocketFrame(toBuffer("")),
            new BinaryWebSocketFrame(toBuffer(large)),
            new CloseWebSocketFrame(1000, "reason"));
    while (input.isReadable()) {
      channel.writeInbound(input.readRetainedSlice(Math.min(pieceBytes, input.readableBytes())));
    }

    assertThat(readOutput()).isEqualTo("first<ping>" + medium + "<>" + large + "<>");
  }

  @Test
  void keepsNoByteOfAnIncompleteFrame() {
    ByteBuf input = encodeFrames(new BinaryWebSocketFrame(toBuffer("x".repeat(MAX_FRAME_BYTES))));

    channel.writeInbound(input.writerIndex(input.writerIndex() - 1));

    assertThat(input.refCnt()).isZero();
    assertThat(readOutput()).hasSize(MAX_FRAME_BYTES - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8200",
        "c28000000000",
        "838000000000",
        "098000000000",
        "89fe007e00000000",
        "82ff000000000001000100000000",
        "82ffffffffffffffffff00000000"
      })
  void rejectsAnInvalidHeader(String hex) {
    ByteBuf input = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex));

    assertThatThrownBy(() -> channel.writeInbound(input))
        .isInstanceOf(CorruptedWebSocketFrameException.class);
  }

  /** Returns the binary data, and between angle brackets the payloads of other frames. */
  private String readOutput() {
    StringBuilder output = new StringBuilder();
    for (WebSocketFrame frame = channel.readInbound();
        frame != null;
        frame = channel.readInbound()) {
      String text = frame.content().toString(US_ASCII);
      output.append(frame instanceof BinaryWebSocketFrame ? text : "<" + text + ">");
      frame.release();
    }
    return output.toString();
  }

  private static ByteBuf encodeFrames(WebSocketFrame... frames) {
    EmbeddedChannel encoder =
        new EmbeddedChannel(new WebSocket13FrameEncoder(/* maskPayload= */ true));
    encoder.writeOutbound((Object[]) frames);
    ByteBuf encoded = Unpooled.buffer();
    for (ByteBuf part = encoder.readOutbound(); part != null; part = encoder.readOutbound()) {
      encoded.writeBytes(part);
      part.release();
    }
    return encoded;
  }

  private static ByteBuf toBuffer(String text) {
    return Unpooled.copiedBuffer(text, US_ASCII);
  }
}
