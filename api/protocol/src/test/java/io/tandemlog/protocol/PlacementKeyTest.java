package io.tandemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementKeyTest {
  @ParameterizedTest
  @CsvSource({"{k}a,k", "a{k},k", "a{k}b{j},k", "a{}b{k},k", "{{k}},{k", "}{é}{,é", "{}}{k},k"})
  void nameIsPlacedByItsFirstNonEmptyKey(String name, String key) {
    assertThat(Names.hasPlacementKey(name.getBytes(UTF_8))).isTrue();
    assertThat(Names.hashPlacement(name.getBytes(UTF_8)))
        .isEqualTo(Names.hashName(key.getBytes(UTF_8)));
    assertThat(Names.checkPlacementKey(key.getBytes(UTF_8))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "{", "}", "{}", "a{k", "a}k{", "{}{}", "{}k}"})
  void nameWithoutAKeyIsPlacedAsAWhole(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    assertThat(Names.hasPlacementKey(bytes)).isFalse();
    assertThat(Names.hashPlacement(bytes)).isEqualTo(Names.hashName(bytes));
  }

  @Test
  void refusesAKeyThatNoNameCanHave() {
    assertThat(Names.checkPlacementKey("x".repeat(253).getBytes(UTF_8))).isNull();
    for (String key : new String[] {"", "{k}", "a\n", "x".repeat(254)}) {
      assertThat(Names.checkPlacementKey(key.getBytes(UTF_8)).message()).contains("placement key");
    }
  }
}
