package io.tandemlog.cli;

import static java.util.Objects.requireNonNull;

import io.tandemlog.cli.tls.CertificateAuthority;
import io.tandemlog.protocol.transport.netty.PemFiles;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Makes a foreign certificate that a dialer really presents: it withholds one whose issuer's name
 * the server does not list.
 */
final class ForgedCertificates {
  private ForgedCertificates() {}

  /** Returns a certificate of a CA with the name of the CA of {@code genuine}, but another key. */
  static TlsFiles createWithIssuerOf(TlsFiles genuine, Path directory) throws Exception {
    Path genuineFile = requireNonNull(genuine.caFile());
    String genuineText = Files.readString(genuineFile);
    X509Certificate model = PemFiles.parseCertificates(genuineFile, genuineText)[0];
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                model,
                BigInteger.ONE,
                model.getNotBefore(),
                model.getNotAfter(),
                model.getSubjectX500Principal(),
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded();
    Path caFile = CertificateAuthority.getCaFile(Files.createDirectories(directory));
    writePem(caFile, "CERTIFICATE", certificate);
    writePem(directory.resolve("ca-key.pem"), "PRIVATE KEY", keys.getPrivate().getEncoded());
    TlsFiles forged =
        new CertificateAuthority(directory)
            .issueCertificate(List.of("127.0.0.1"), Duration.ofDays(1));
    Files.writeString(caFile, genuineText, StandardOpenOption.APPEND);
    return forged;
  }

  private static void writePem(Path file, String type, byte[] content) throws Exception {
    Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(type, Base64.getMimeEncoder().encodeToString(content), type));
  }
}
