package io.tandemlog.localcluster;

import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Creates the TLS files of a {@link LocalCluster}. */
public interface CertificateIssuer {
  /** Returns the path of the CA certificate in {@code directory}, which need not exist yet. */
  Path getCaFile(Path directory);

  /** Writes a key and a certificate for {@code hosts}, and a CA if {@code directory} has none. */
  TlsFiles issueCertificate(Path directory, List<String> hosts) throws IOException;
}
