package io.tandemlog.server.gateway.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.partition.DataSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultLimitTest {
  @ParameterizedTest
  @CsvSource({"96, 1", "716, 7", "768, 8"})
  void defaultLoopCountKeepsTheFrameSizeAsTheLimit(long heapMebibytes, int loopCount) {
    long budgetBytes = DataSettings.createDefault(heapMebibytes << 20).clientBufferBytes();

    assertThat(ConnectionRequests.computeMaxResultBytes(budgetBytes / loopCount))
        .isEqualTo(Limits.MAX_FRAME_BYTES - 1024);
  }
}
