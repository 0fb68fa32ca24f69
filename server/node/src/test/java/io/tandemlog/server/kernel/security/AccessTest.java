package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AccessTest {
  @Test
  void prefixSearchAgreesWithALinearScan() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<Grant> grants = new ArrayList<>();
      for (int count = random.nextInt(6); count > 0; count--) {
        grants.add(Grant.parse((random.nextBoolean() ? "read:" : "append:") + createName(random)));
      }
      Access access =
          new Access(
              new TokenRecord("a", 1, "", "", false, false, grants, 0, 1, TokenLifetime.UNLIMITED),
              new TokenVersions());
      for (int i = 0; i < 20; i++) {
        String name = createName(random);
        boolean isExpected =
            grants.stream()
                .anyMatch(
                    grant ->
                        grant.rights().contains(Right.READ) && name.startsWith(grant.prefix()));
        assertThat(access.permits(Right.READ, name.getBytes(UTF_8)))
            .as("%s under %s", name, grants)
            .isEqualTo(isExpected);
      }
    }
  }

  @Test
  void secretIdentifiesANodeOnlyWithoutCertificates() {
    assertThat(new SharedSecret("s", false).authenticate("s", false)).isSameAs(Access.NODE);
    assertThat(new SharedSecret("s", true).authenticate("s", false)).isSameAs(Access.FULL);
    assertThat(new SharedSecret("s", true).authenticate("", true)).isSameAs(Access.NODE);
    assertThat(new SharedSecret("s", true).authenticate("", false)).isNull();
    assertThat(new SharedSecret("", true).authenticate("", false)).isSameAs(Access.FULL);
  }

  private static String createName(Random random) {
    return random
        .ints(random.nextInt(4), 0, 3)
        .mapToObj(List.of("a", "b", "é")::get)
        .reduce("", String::concat);
  }
}
