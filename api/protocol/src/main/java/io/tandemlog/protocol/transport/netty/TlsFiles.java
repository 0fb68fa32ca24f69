package io.tandemlog.protocol.transport.netty;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files of one side of TLS connections.
 *
 * @param caFile the certificates of the trusted authorities; null for those of the JDK
 * @param certificateFile a node's certificate, then any intermediate ones; null for a client
 * @param keyFile the unencrypted PKCS #8 key of {@code certificateFile}; null for a client
 */
public record TlsFiles(
    @Nullable Path caFile, @Nullable Path certificateFile, @Nullable Path keyFile) {
  public TlsFiles {
    if ((certificateFile == null) != (keyFile == null)) {
      throw new IllegalArgumentException("certificateFile and keyFile must be given together");
    } else if (certificateFile != null && caFile == null) {
      throw new IllegalArgumentException(
          "certificateFile needs caFile, because any certificate of a trusted CA is a node");
    }
  }
}
