package io.tandemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Validates UTF-8. */
public final class Utf8 {
  private Utf8() {}

  public static boolean isValid(byte[] bytes, int offset, int length) {
    int signBits = 0;
    for (int index = offset; index < offset + length; index++) {
      signBits |= bytes[index];
    }
    return signBits >= 0
        || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), offset, length, UTF_8);
  }
}
