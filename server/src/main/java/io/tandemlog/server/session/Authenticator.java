package io.tandemlog.server.session;

import io.tandemlog.protocol.Hello;

/** Checks the credential of a HELLO frame. Implementations are thread-safe. */
public interface Authenticator {
  /** Returns whether the credential of {@code hello} permits its role. */
  boolean isAuthorized(Hello hello);

  /** Returns the credential that this node sends to other nodes. */
  String getOwnCredential();
}
