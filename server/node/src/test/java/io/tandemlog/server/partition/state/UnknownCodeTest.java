package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.partition.index.BlockPool;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownCodeTest {
  private static void applyRow(int type, ArrayWriter body) {
    ByteBuf entry = Unpooled.buffer();
    Rows.writeHeader(entry, 1, 2, 0);
    Wire.writeBytes(entry.writeByte(type), Arrays.copyOf(body.getArray(), body.getSize()));
    PartitionState state =
        new PartitionState(0, StreamCaches.createCache(1 << 20), new BlockPool());
    new EntryApplier(state, () -> {}).apply(ByteBufUtil.getBytes(entry), 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12, 127})
  void unknownRowTypeIsRefused(int type) {
    assertThatThrownBy(() -> applyRow(type, new ArrayWriter().writeBytes(new byte[] {'a'})))
        .hasMessage("unknown row type " + type);
  }

  @Test
  void unknownPrepareFlagIsRefused() {
    PrepareHeader header = new PrepareHeader();
    header.flags = 64;
    ArrayWriter body = new ArrayWriter().writeLong(1);
    header.writeHeader(body);

    assertThatThrownBy(() -> applyRow(Rows.PREPARE, body))
        .hasMessage("a PREPARE has the unknown flags 64");
  }

  @Test
  void unknownWriteFlagIsRefused() {
    assertThatThrownBy(() -> new StreamWrite().read(new ArrayReader(new byte[] {1, 'a', 4, 0}, 0)))
        .hasMessage("a stream write has changes without conditions");
  }

  @ParameterizedTest
  @ValueSource(bytes = {2, 7})
  void unknownChangeIsRefused(byte tag) {
    byte[] write = {1, 'a', 5, 0, 0, 0, 2, tag, 0};
    assertThatThrownBy(() -> new StreamWrite().read(new ArrayReader(write, 0)))
        .hasMessage("a stream write has an unknown change");
  }
}
