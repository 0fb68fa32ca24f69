package io.tandemlog.server.kernel.security;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.ClientIds;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  @Test
  void tokenOfFormat4KeepsItsClientIds() {
    String header =
        "02" + "0000000000000001" + "0000000000000000" + "0000000000000009" + "03010000";
    String placements = "02" + "00090101000000" + "808040090101000000";
    String tokens =
        "00000000000000000001"
            + "066167656e74730000000000000009046162313200010b726561643a6167656e742f0506";
    TokenRecord token =
        ClusterMetadata.decode(HexFormat.of().parseHex(header + placements + tokens))
            .tokens()
            .records()
            .get("agents");
    byte[] identity = new byte[ClientIds.IDENTITY_BYTES];

    assertThat(new Access(token, new TokenVersions()).deriveClientId(identity))
        .isEqualTo(ClientIds.deriveClientId(identity));
  }

  @Test
  void nodeWithoutASecretDerivesTheSameClientIds() {
    TokenRecord token =
        new TokenRecord(
            "a",
            0,
            Tokens.hashToken("a"),
            "5a".repeat(16),
            false,
            false,
            List.of(),
            0,
            1,
            TokenLifetime.UNLIMITED);
    byte[] identity = new byte[ClientIds.IDENTITY_BYTES];

    for (String secret : List.of("", "secret")) {
      TokenAuthenticator authenticator = new TokenAuthenticator(new SharedSecret(secret, false));
      authenticator.updateTokens(TokenTable.EMPTY.applyChange(token, 1), 1);

      assertThat(authenticator.authenticate("a", false).deriveClientId(identity))
          .isEqualTo(ClientIds.deriveClientId(token.decodeSalt(), identity));
    }
  }

  @Test
  void delayedCreationDoesNotUndoARevocation() {
    TokenRecord token = createRecord("a");
    TokenTable table = TokenTable.EMPTY.applyChange(token, 1).applyChange(token.toRevoked(), 2);
    assertThat(table.applyChange(token, 3)).isSameAs(table);
  }

  @Test
  void delayedRevocationSparesTheSuccessor() {
    TokenRecord first = createRecord("a");
    TokenRecord second =
        new TokenRecord(
            "a", 0, "other", "", false, false, first.grants(), 0, 1, TokenLifetime.UNLIMITED);
    TokenTable table =
        TokenTable.EMPTY
            .applyChange(first, 1)
            .applyChange(first.toRevoked(), 2)
            .applyChange(second, 3);
    assertThat(table.applyChange(first.toRevoked(), 4).contains(second)).isTrue();
  }

  @Test
  void nodeThatMissedAPrunedRevocationStillLosesTheToken() {
    TokenTable stale = TokenTable.EMPTY.applyChange(createRecord("lost"), 1);
    TokenAuthenticator authenticator = new TokenAuthenticator(new SharedSecret("s", true));
    authenticator.updateTokens(stale, 1);
    Access access = requireNonNull(authenticator.authenticate("lost", false));

    TokenTable table = stale.applyChange(createRecord("lost").toRevoked(), 2);
    for (long version = 3; table.prunedVersion() == 0; version += 2) {
      TokenRecord token = createRecord("t" + version);
      table = table.applyChange(token, version).applyChange(token.toRevoked(), version + 1);
    }
    TokenTable updated = stale.applyDelta(table.createDelta(1));
    authenticator.updateTokens(updated, updated.prunedVersion());

    assertThat(updated).isEqualTo(table);
    assertThat(access.isRevoked()).isTrue();
    assertThat(authenticator.authenticate("lost", false)).isNull();
  }

  @Test
  void expiredTokensAreDeletedInBatchesAndOthersStay() {
    TokenTable table = TokenTable.EMPTY.applyChange(createRecord("permanent"), 1);
    int version = 2;
    for (; table.prunedVersion() == 0; version++) {
      table =
          table.applyChange(createRecord("t" + version, new TokenLifetime(version, 3)), version);
    }

    assertThat(version).isBetween(500, 2000);
    assertThat(table.records().keySet())
        .containsOnly("permanent", "t" + (version - 3), "t" + (version - 2), "t" + (version - 1));
  }

  @Test
  void repeatedCreationDoesNotExtendALifetime() {
    TokenTable table = TokenTable.EMPTY.applyChange(createRecord("a", new TokenLifetime(1, 5)), 1);

    assertThat(table.contains(createRecord("a", new TokenLifetime(9, 5)))).isTrue();
    assertThat(table.applyChange(createRecord("a", new TokenLifetime(9, 6)), 2)).isSameAs(table);
  }

  private static TokenRecord createRecord(String name) {
    return createRecord(name, TokenLifetime.UNLIMITED);
  }

  private static TokenRecord createRecord(String name, TokenLifetime lifetime) {
    return new TokenRecord(
        name,
        0,
        Tokens.hashToken(name),
        "",
        false,
        false,
        List.of(Grant.parse("read:")),
        0,
        1,
        lifetime);
  }
}
