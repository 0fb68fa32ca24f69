package io.tandemlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteSizesTest {
  @ParameterizedTest
  @CsvSource({
    "100,100,100 B",
    "2k,2048,2.0 KiB",
    "1.5MiB,1572864,1.5 MiB",
    "10 GB,10000000000,9.3 GiB"
  })
  void parsesAndFormatsUnits(String text, long byteCount, String formatted) {
    assertThat(new ByteSizes().convert(text)).isEqualTo(byteCount);
    assertThat(ByteSizes.formatSize(byteCount)).isEqualTo(formatted);
  }
}
