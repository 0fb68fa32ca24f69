package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.StreamName;

/** The stream names of a request, as in its frame. Decoded, they could exceed a small heap. */
final class EncodedNames {
  private final int[] startIndexes;
  private final ByteBuf bytes;
  private final int heldBytes;

  /** Reads {@code count} names that {@code access} may read. The caller calls {@link #release}. */
  EncodedNames(ByteBuf body, int count, RequestServices services, Access access)
      throws InvalidRequestException {
    int firstIndex = body.readerIndex();
    startIndexes = new int[count];
    for (int i = 0; i < count; i++) {
      startIndexes[i] = body.readerIndex() - firstIndex;
      services.readStreamName(body, access, Right.READ);
    }
    int length = body.readerIndex() - firstIndex;
    // A slice holds the whole buffer, which a small frame shares with others.
    boolean isRetained = length > body.capacity() / 2;
    heldBytes = isRetained ? body.capacity() : length;
    bytes =
        isRetained
            ? body.retainedSlice(firstIndex, length)
            : Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body, firstIndex, length));
  }

  StreamName getName(int index) {
    return StreamName.read(bytes.readerIndex(startIndexes[index]));
  }

  int getHeldBytes() {
    return heldBytes;
  }

  void release() {
    bytes.release();
  }
}
