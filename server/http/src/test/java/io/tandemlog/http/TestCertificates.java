package io.tandemlog.http;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;

final class TestCertificates {
  private TestCertificates() {}

  /** Writes a new CA and a node's certificate for 127.0.0.1 to {@code directory}. */
  static TlsFiles issueCertificate(Path directory) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=Test CA")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=127.0.0.1")
            .addSanIpAddress("127.0.0.1")
            .addExtendedKeyUsageServerAuth()
            .addExtendedKeyUsageClientAuth()
            .buildIssuedBy(authority);
    Files.createDirectories(directory);
    return new TlsFiles(
        Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()),
        Files.writeString(directory.resolve("node.pem"), node.getCertificatePEM()),
        Files.writeString(directory.resolve("node.key"), node.getPrivateKeyPEM()));
  }
}
