package io.tandemlog.simulator.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Runs the fuzz target, which makes its own assertions, on seeded frames that are almost valid. */
class SessionFuzzTargetTest {
  @Test
  void mutatedFramesHarmOnlyTheirConnection() {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      ByteBuf input = Unpooled.buffer().writeByte(round);
      for (int frameCount = 1 + random.nextInt(3); frameCount > 0; frameCount--) {
        int bodyBytes = random.nextInt(40);
        int startIndex = Wire.beginFrame(input, 128 + random.nextInt(14));
        input
            .writeInt(bodyBytes)
            .writeByte(random.nextBoolean() ? 240 + random.nextInt(2) : 7)
            .writeInt(random.nextInt(5) - 2);
        random
            .ints(bodyBytes, 0, 4)
            .forEach(value -> input.writeByte(random.nextInt(3) == 0 ? value : 0));
        Wire.endFrame(input, startIndex);
      }
      if (random.nextBoolean()) {
        input.setByte(1 + random.nextInt(input.writerIndex() - 1), random.nextInt(256));
      }
      SessionFuzzTarget.fuzzerTestOneInput(ByteBufUtil.getBytes(input));
    }
  }
}
