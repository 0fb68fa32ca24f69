package io.tandemlog.localcluster;

import io.tandemlog.client.ClientBuilder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to connect to a secured cluster.
 *
 * @param token a token, the cluster's secret, or empty
 * @param caFile the cluster's CA certificate, or null without TLS
 * @param isPlaintextAllowed whether {@code token} may cross a network without TLS
 */
public record ClientCredentials(String token, @Nullable Path caFile, boolean isPlaintextAllowed) {
  public ClientBuilder configureBuilder(ClientBuilder builder) {
    builder.token(token).allowPlaintextCredential(isPlaintextAllowed);
    return caFile == null ? builder : builder.tls(caFile);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientCredentials[caFile=" + caFile + "]";
  }
}
