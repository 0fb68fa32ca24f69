package io.tandemlog.server.kernel.security;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Accepts the cluster's tokens, in addition to what the node's own settings accept. */
public final class TokenAuthenticator implements Authenticator {
  private static final ErrorDetail NO_TOKENS =
      ErrorDetail.of(
          ErrorCode.NOT_INITIALIZED,
          "the node is starting or belongs to no cluster, so it knows no token yet");
  private static final ErrorDetail UNCONFIRMED_TOKENS =
      ErrorDetail.of(
          ErrorCode.UNAVAILABLE,
          "the node does not know this token, and the controller has not confirmed that the node"
              + " has the latest tokens");

  private final Authenticator configured;
  private final TokenVersions versions = new TokenVersions();
  private final PlaintextPolicy plaintextPolicy = new PlaintextPolicy();
  private volatile @Nullable FreshnessCheck freshnessCheck;

  /** Null until the node has the metadata. A published map is never changed. */
  private volatile @Nullable Map<String, Access> accessByHash;

  private TokenTable table = TokenTable.EMPTY;

  /** Compares this node's tokens with the controller's. */
  public interface FreshnessCheck {
    /**
     * Passes true to {@code consumer} only if this node then has every token that was created
     * before this call. May be called on any thread.
     */
    void checkFreshness(Consumer<Boolean> consumer);
  }

  public TokenAuthenticator(Authenticator configured) {
    this.configured = configured;
  }

  @Override
  public @Nullable Access authenticate(String credential, boolean hasNodeCertificate) {
    Access access = configured.authenticate(credential, hasNodeCertificate);
    Map<String, Access> tokens = accessByHash;
    // The lookup's running time can reveal a part of a hash, which does not help to find a token.
    Access tokenAccess = tokens == null ? null : tokens.get(Tokens.hashToken(credential));
    if (access == null) {
      return tokenAccess;
    }
    // A client whose id changed at a node without a secret would store its pending commits twice.
    return tokenAccess == null ? access : access.withClientIdsOf(tokenAccess);
  }

  @Override
  public boolean acceptsUnknownToken(String credential) {
    // Without freshnessCheck the node is starting, and the connection can never commit.
    return freshnessCheck != null
        && credential.startsWith(Tokens.PREFIX)
        && isOpen()
        && !requireNonNull(accessByHash).containsKey(Tokens.hashToken(credential));
  }

  @Override
  public void resolveRefusal(String credential, Consumer<ErrorDetail> consumer) {
    FreshnessCheck check = freshnessCheck;
    if (!credential.startsWith(Tokens.PREFIX)) {
      consumer.accept(WRONG_CREDENTIAL);
    } else if (check == null) {
      consumer.accept(NO_TOKENS);
    } else {
      String hash = Tokens.hashToken(credential);
      check.checkFreshness(
          isFresh ->
              consumer.accept(
                  isFresh && !requireNonNull(accessByHash).containsKey(hash)
                      ? WRONG_CREDENTIAL
                      : UNCONFIRMED_TOKENS));
    }
  }

  @Override
  public TokenVersions getTokenVersions() {
    return versions;
  }

  @Override
  public PlaintextPolicy getPlaintextPolicy() {
    return plaintextPolicy;
  }

  /** Called after the first {@link #updateTokens}. */
  public void setFreshnessCheck(FreshnessCheck check) {
    freshnessCheck = check;
  }

  @Override
  public String getOwnCredential() {
    return configured.getOwnCredential();
  }

  /** Returns whether a client needs no credential, so that a token would restrict nobody. */
  public boolean isOpen() {
    return configured.authenticate("", false) != null;
  }

  /** Adopts {@code newTable}, and revokes each access that it lacks. Called on loop 0. */
  public void updateTokens(TokenTable newTable, long metadataVersion) {
    replaceTable(newTable);
    versions.setLoadedVersion(metadataVersion);
    versions.raiseRevocationVersion(newTable.findRevocationVersion());
  }

  private void replaceTable(TokenTable newTable) {
    Map<String, Access> previous = accessByHash;
    if (previous != null && newTable.equals(table)) {
      return;
    }
    table = newTable;
    Map<String, Access> obsolete = previous == null ? new HashMap<>() : new HashMap<>(previous);
    Map<String, Access> current = new HashMap<>();
    for (TokenRecord record : newTable.records().values()) {
      Access kept = record.isRevoked() ? null : obsolete.remove(record.hash());
      Access access = kept != null && !kept.isRevoked() ? kept : new Access(record, versions);
      access.setSuspended(record.isSuspended());
      current.put(record.hash(), access);
    }
    obsolete.values().forEach(Access::revoke);
    accessByHash = current;
  }
}
