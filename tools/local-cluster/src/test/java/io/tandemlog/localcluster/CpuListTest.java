package io.tandemlog.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuListTest {
  @Test
  void splitsCpusAmongNodes() {
    assertThat(listShares("8,0-5", 3)).containsExactly("0,1", "2,3", "4,5,8");
  }

  @Test
  void sharesCpusEvenlyAmongMoreNodes() {
    assertThat(listShares("2-3", 6)).containsExactly("2", "2", "2", "3", "3", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "a", "-1", "3-1", "0-99999"})
  void rejectsMalformedLists(String text) {
    assertThatThrownBy(() -> CpuList.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }

  private static List<String> listShares(String cpus, int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> CpuList.parse(cpus).getShare(index, nodeCount).toString())
        .toList();
  }
}
