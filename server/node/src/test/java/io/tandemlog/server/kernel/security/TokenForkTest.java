package io.tandemlog.server.kernel.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenForkTest {
  @Test
  void selectedTokensAndAllRevocationsHold() {
    TokenTable common =
        TokenTable.EMPTY
            .applyChange(createToken("a", "1"), 1)
            .applyChange(createToken("b", "2"), 2);
    TokenTable selected =
        common
            .applyChange(createToken("a", "1").toRevoked(), 3)
            .applyChange(createToken("c", "3"), 4);
    TokenTable rejected =
        common
            .applyChange(createToken("b", "2").toRevoked(), 3)
            .applyChange(createToken("c", "4"), 5);

    assertThat(rejected.resolveFork(selected, 6).records().values())
        .filteredOn(record -> !record.isRevoked())
        .map(TokenRecord::hash)
        .containsExactly("3");
  }

  private static TokenRecord createToken(String name, String hash) {
    return new TokenRecord(
        name, 0, hash, "", false, false, List.of(), 0, 0, TokenLifetime.UNLIMITED);
  }
}
