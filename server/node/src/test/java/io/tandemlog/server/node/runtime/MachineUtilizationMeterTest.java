package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineUtilizationMeterTest {
  private static final String STATUS = "Name:\tjava\nCpus_allowed_list:\t0-1,3\n";
  private static final String EARLIER_STAT =
      """
      cpu  4 0 0 400 0 0 0 0 0 0
      cpu0 1 0 0 100 0 0 0 0 0 0
      cpu1 1 0 0 100 0 0 0 0 0 0
      cpu2 1 0 0 100 0 0 0 0 0 0
      cpu3 1 0 0 100 0 0 0 0 0 0
      intr 5 1 2
      """;
  private static final String LATER_STAT =
      """
      cpu  154 0 10 520 30 0 30 60 0 0
      cpu0 51 0 10 140 0 0 0 0 0 0
      cpu1 1 0 0 140 30 0 30 0 0 0
      cpu2 101 0 0 100 0 0 0 0 0 0
      cpu3 1 0 0 140 0 0 0 60 0 0
      intr 9 1 2
      """;

  @TempDir Path directory;
  private MachineUtilizationMeter meter;

  @BeforeEach
  void createMeter() throws IOException {
    Files.createDirectory(directory.resolve("self"));
    meter = new MachineUtilizationMeter(directory);
  }

  @Test
  void countsInterruptsAndStealOfTheAllowedProcessors() throws IOException {
    measureUtilization(STATUS, EARLIER_STAT);
    assertThat(measureUtilization(STATUS, LATER_STAT)).isEqualTo(0.5);
  }

  @Test
  void unknownUtilizationCountsAsFull() throws IOException {
    assertThat(meter.getAsDouble()).as("without files").isEqualTo(1);
    assertThat(measureUtilization(STATUS, EARLIER_STAT)).as("first sample").isEqualTo(1);
    assertThat(measureUtilization(STATUS, EARLIER_STAT)).as("constant counters").isEqualTo(1);
    assertThat(measureUtilization("", LATER_STAT)).as("without an affinity").isEqualTo(1);
  }

  @Test
  void mutatedFilesGiveAShare() throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < 500; index++) {
      String stat = index % 2 == 0 ? EARLIER_STAT : LATER_STAT;
      assertThat(measureUtilization(mutateText(STATUS, random), mutateText(stat, random)))
          .isBetween(0.0, 1.0);
    }
  }

  private static String mutateText(String text, Random random) {
    StringBuilder result = new StringBuilder(text);
    result.setCharAt(random.nextInt(text.length()), "09 -,\nx".charAt(random.nextInt(7)));
    return result.toString();
  }

  private double measureUtilization(String status, String stat) throws IOException {
    Files.writeString(directory.resolve("self/status"), status);
    Files.writeString(directory.resolve("stat"), stat);
    return meter.getAsDouble();
  }
}
