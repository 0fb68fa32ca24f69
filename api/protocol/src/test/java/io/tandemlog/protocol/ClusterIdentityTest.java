package io.tandemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterIdentityTest {
  @Test
  void onlyACopyPrintsItsIncarnation() {
    assertThat(new ClusterIdentity(0xAB, 0)).hasToString("00000000000000ab");
    assertThat(new ClusterIdentity(0xAB, -1)).hasToString("00000000000000ab-ffffffffffffffff");
    assertThat(ClusterIdentity.parse("00000000000000AB")).isEqualTo(new ClusterIdentity(0xAB, 0));
  }

  @Test
  void rejectsOtherFormsWithTheirText() {
    for (String text :
        List.of("", "ab", "0".repeat(16), "1".repeat(17), "1".repeat(16) + "-" + "0".repeat(16))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ClusterIdentity.parse(text))
          .withMessageContaining("\"" + text + "\" is not a cluster id");
    }
  }

  @Test
  void mutatedTextIsRejectedOrPrintedUnchanged() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      ClusterIdentity identity = new ClusterIdentity(random.nextLong(), random.nextLong());
      assertThat(ClusterIdentity.parse(identity.toString())).isEqualTo(identity);
      int index = random.nextInt(33);
      String text =
          new StringBuilder(identity.toString())
              .replace(index, index + random.nextInt(3), Character.toString(random.nextInt(128)))
              .toString();
      try {
        assertThat(ClusterIdentity.parse(text).toString()).isEqualToIgnoringCase(text);
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageContaining("is not a cluster id");
      }
    }
  }
}
