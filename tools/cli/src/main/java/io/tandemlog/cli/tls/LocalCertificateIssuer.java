package io.tandemlog.cli.tls;

import io.tandemlog.localcluster.CertificateIssuer;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Issues a local cluster's certificate with a {@link CertificateAuthority}. */
public final class LocalCertificateIssuer implements CertificateIssuer {
  @Override
  public Path getCaFile(Path directory) {
    return CertificateAuthority.getCaFile(directory);
  }

  @Override
  public TlsFiles issueCertificate(Path directory, List<String> hosts) throws IOException {
    return new CertificateAuthority(directory)
        .issueCertificate(hosts, CertificateAuthority.DEFAULT_VALIDITY);
  }
}
