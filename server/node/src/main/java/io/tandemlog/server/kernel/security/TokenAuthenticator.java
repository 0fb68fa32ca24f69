package io.tandemlog.server.kernel.security;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Accepts the cluster's tokens, in addition to what the node's own settings accept. */
public final class TokenAuthenticator implements Authenticator {
  private final Authenticator configured;

  /** Null until the node has the metadata. A published map is never changed. */
  private volatile @Nullable Map<String, Access> accessByHash;

  private TokenTable table = TokenTable.EMPTY;

  public TokenAuthenticator(Authenticator configured) {
    this.configured = configured;
  }

  @Override
  public @Nullable Access authenticate(String credential, boolean hasNodeCertificate) {
    Access access = configured.authenticate(credential, hasNodeCertificate);
    Map<String, Access> tokens = accessByHash;
    // The lookup's running time can reveal a part of a hash, which does not help to find a token.
    return access != null || tokens == null ? access : tokens.get(Tokens.hashToken(credential));
  }

  @Override
  public boolean isAwaitingTokens(String credential) {
    return accessByHash == null && credential.startsWith(Tokens.PREFIX);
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
  public void updateTokens(TokenTable newTable) {
    Map<String, Access> previous = accessByHash;
    if (previous != null && newTable.equals(table)) {
      return;
    }
    table = newTable;
    Map<String, Access> obsolete = previous == null ? new HashMap<>() : new HashMap<>(previous);
    Map<String, Access> current = new HashMap<>();
    for (TokenRecord record : newTable.records().values()) {
      Access kept = record.isRevoked() ? null : obsolete.remove(record.hash());
      current.put(record.hash(), kept != null && !kept.isRevoked() ? kept : new Access(record));
    }
    obsolete.values().forEach(Access::revoke);
    accessByHash = current;
  }
}
