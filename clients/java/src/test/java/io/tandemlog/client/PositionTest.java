package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class PositionTest {
  @Test
  void parsesEveryForm() {
    for (String text : List.of("17", "earliest", "tail", "last:5", "cursor:a:b")) {
      assertThat(Position.parse(text)).hasToString(text);
    }
  }

  @Test
  void rejectsOtherText() {
    for (String text : List.of("", "-1", "last:", "last:-1", "cursor:", "latest")) {
      assertThatThrownBy(() -> Position.parse(text)).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
