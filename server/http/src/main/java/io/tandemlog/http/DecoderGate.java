package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pipelined input from the decoder until the connection can handle it. Decoded headers and
 * chunks take up to 30 times the memory of their bytes. It passes on copies, because a decoder that
 * keeps one byte of a slice would keep the whole buffer of a read.
 */
final class DecoderGate extends ChannelInboundHandlerAdapter {
  private static final int SLICE_BYTES = 4 << 10;

  private final BooleanSupplier isOpen;
  private final Queue<ByteBuf> buffers = new ArrayDeque<>(2);
  private @Nullable ChannelHandlerContext context;
  private boolean isForwarding;
  private boolean isSlicing = true;

  DecoderGate(BooleanSupplier isOpen) {
    this.isOpen = isOpen;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    this.context = context;
    buffers.add((ByteBuf) message);
    forwardInput();
  }

  /** The decoder could otherwise ask for more input. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (buffers.isEmpty()) {
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    context.fireChannelInactive();
  }

  /** Passes on whole buffers from now on, for a decoder that keeps no input. */
  void stopSlicing() {
    isSlicing = false;
  }

  void forwardInput() {
    if (isForwarding) {
      return;
    }
    isForwarding = true;
    while (!buffers.isEmpty() && isOpen.getAsBoolean()) {
      requireNonNull(context).fireChannelRead(takeSlice());
    }
    isForwarding = false;
  }

  private ByteBuf takeSlice() {
    ByteBuf first = buffers.element();
    if (!isSlicing || first.capacity() <= SLICE_BYTES) {
      return buffers.remove();
    }
    ByteBuf copy = first.readBytes(Math.min(SLICE_BYTES, first.readableBytes()));
    if (!first.isReadable()) {
      buffers.remove().release();
    }
    return copy;
  }
}
