package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;

/**
 * Decodes a tunnel's WebSocket frames (RFC 6455) without waiting for their ends. The binary payload
 * of each input buffer is passed on as one frame, so a partly received frame takes no memory here.
 * Text and close frames are passed on without their payload.
 */
final class TunnelDecoder extends ChannelInboundHandlerAdapter implements WebSocketFrameDecoder {
  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;

  private static final int OPCODE_BITS = 0x0F;
  private static final int RESERVED_BITS = 0x70;
  private static final int FINAL_BIT = 0x80;
  private static final int MASK_BIT = 0x80;
  private static final int LENGTH_BITS = 0x7F;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;
  private static final int MAX_CONTROL_BYTES = 125;
  private static final int FIXED_HEADER_BYTES = 2;

  private final int maxFrameBytes;

  // These buffers are unpooled and on the heap, so they need no release.
  private final ByteBuf header = Unpooled.buffer(FIXED_HEADER_BYTES + Long.BYTES + Integer.BYTES);
  private final ByteBuf pingPayload = Unpooled.buffer(0);

  private int opcode;
  private int remainingBytes;

  /** The frame's masking key, rotated so that its highest byte applies to the next payload byte. */
  private int mask;

  private boolean hasFailed;

  TunnelDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    ByteBuf data = context.alloc().buffer(input.readableBytes());
    try {
      while (input.isReadable() && !hasFailed) {
        if (remainingBytes > 0) {
          readPayload(input, data);
        } else if (!readHeader(input)) {
          break;
        }
        if (remainingBytes == 0 && opcode != CONTINUATION && opcode != BINARY) {
          forwardData(context, data);
          forwardOtherFrame(context);
        }
      }
      forwardData(context, data);
    } finally {
      input.release();
      data.release();
    }
  }

  /** Returns whether the header is complete. */
  private boolean readHeader(ByteBuf input) {
    while (header.writerIndex() < getHeaderBytes()) {
      if (!input.isReadable()) {
        return false;
      }
      header.writeByte(input.readByte());
    }
    int firstByte = header.readByte();
    int secondByte = header.readByte();
    opcode = firstByte & OPCODE_BITS;
    checkFrame((secondByte & MASK_BIT) != 0, "is not masked");
    checkFrame((firstByte & RESERVED_BITS) == 0, "has reserved bits");
    checkFrame(opcode <= BINARY || (opcode >= CLOSE && opcode <= PONG), "has an unknown opcode");
    checkFrame(opcode < CLOSE || (firstByte & FINAL_BIT) != 0, "is a fragmented control frame");
    long length =
        switch (secondByte & LENGTH_BITS) {
          case TWO_BYTE_LENGTH -> header.readUnsignedShort();
          case EIGHT_BYTE_LENGTH -> header.readLong();
          default -> secondByte & LENGTH_BITS;
        };
    int maxBytes = opcode < CLOSE ? maxFrameBytes : MAX_CONTROL_BYTES;
    checkFrame(length >= 0 && length <= maxBytes, "exceeds the length limit of its opcode");
    remainingBytes = (int) length;
    mask = header.readInt();
    header.clear();
    return true;
  }

  /** Returns the length of the header, as far as its received bytes show it. */
  private int getHeaderBytes() {
    if (header.writerIndex() < FIXED_HEADER_BYTES || (header.getByte(1) & MASK_BIT) == 0) {
      return FIXED_HEADER_BYTES;
    }
    int lengthBytes =
        switch (header.getByte(1) & LENGTH_BITS) {
          case TWO_BYTE_LENGTH -> Short.BYTES;
          case EIGHT_BYTE_LENGTH -> Long.BYTES;
          default -> 0;
        };
    return FIXED_HEADER_BYTES + lengthBytes + Integer.BYTES;
  }

  private void checkFrame(boolean isValid, String problem) {
    if (!isValid) {
      hasFailed = true;
      throw new CorruptedWebSocketFrameException(
          WebSocketCloseStatus.PROTOCOL_ERROR, "a frame with opcode " + opcode + " " + problem);
    }
  }

  private void readPayload(ByteBuf input, ByteBuf data) {
    int byteCount = Math.min(remainingBytes, input.readableBytes());
    remainingBytes -= byteCount;
    switch (opcode) {
      case CONTINUATION, BINARY -> unmaskBytes(input, data, byteCount);
      case PING -> unmaskBytes(input, pingPayload, byteCount);
      default -> input.skipBytes(byteCount);
    }
  }

  private void unmaskBytes(ByteBuf input, ByteBuf output, int byteCount) {
    for (int index = 0; index < byteCount / Integer.BYTES; index++) {
      output.writeInt(input.readInt() ^ mask);
    }
    for (int index = 0; index < byteCount % Integer.BYTES; index++) {
      mask = Integer.rotateLeft(mask, Byte.SIZE);
      output.writeByte(input.readByte() ^ mask);
    }
  }

  /** Passes on a buffer without spare capacity, since the receiver charges only its length. */
  private static void forwardData(ChannelHandlerContext context, ByteBuf data) {
    if (data.isReadable()) {
      context.fireChannelRead(new BinaryWebSocketFrame(data.readBytes(data.readableBytes())));
    }
  }

  private void forwardOtherFrame(ChannelHandlerContext context) {
    switch (opcode) {
      case TEXT -> context.fireChannelRead(new TextWebSocketFrame(Unpooled.EMPTY_BUFFER));
      case CLOSE -> context.fireChannelRead(new CloseWebSocketFrame());
      case PING -> context.fireChannelRead(new PingWebSocketFrame(pingPayload.copy()));
      default -> {}
    }
    pingPayload.clear();
  }
}
