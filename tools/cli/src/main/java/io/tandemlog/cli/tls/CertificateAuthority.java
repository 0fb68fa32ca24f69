package io.tandemlog.cli.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.tandemlog.protocol.transport.netty.PemFiles;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.storage.disk.FileTrees;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority, whose files are in one directory. Keys are P-256. */
public final class CertificateAuthority {
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

  private static final String CA_NAME = "ca";
  private static final Duration CA_VALIDITY = Duration.ofDays(3650);

  /** Lets a machine whose clock is behind accept a new certificate. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofHours(1);

  private static final Pattern HOST_PATTERN =
      Pattern.compile("(?=.{1,200}$)[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  /** Opens the authority in {@code directory}, and creates one if there is none. */
  public CertificateAuthority(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Path caFile = getCaFile(directory);
    Path keyFile = getKeyFile(CA_NAME);
    if (!Files.exists(caFile) && !Files.exists(keyFile)) {
      createAuthority();
    }
    certificate = PemFiles.parseCertificates(caFile, PemFiles.readText(caFile))[0];
    key = PemFiles.parseKey(keyFile, PemFiles.readText(keyFile), certificate);
  }

  public static Path getCaFile(Path directory) {
    return directory.resolve(CA_NAME + ".pem");
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code host} is a host name or an IP address.
   */
  public static void checkHost(String host) {
    if (!isIpAddress(host) && !HOST_PATTERN.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "\"" + host + "\" is not a host name or an IP address without a port");
    } else if (host.equalsIgnoreCase(CA_NAME) || host.endsWith("-key")) {
      throw new IllegalArgumentException(
          "the files of host \"" + host + "\" could replace those of the CA or of another node");
    }
  }

  /** Writes a new key and a certificate for {@code hosts}, to files named after the first. */
  public TlsFiles issueCertificate(List<String> hosts, Duration validity) throws IOException {
    hosts.forEach(CertificateAuthority::checkHost);
    String name = hosts.getFirst();
    GeneralName[] alternativeNames =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        isIpAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          startCertificate(
                  certificate.getSubjectX500Principal(),
                  new X500Principal("CN=Tandem node"),
                  keys.getPublic(),
                  validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      writeFiles(name, builder, key, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the certificate of " + name + ": " + e.getMessage(), e);
    }
    return new TlsFiles(getCaFile(directory), getCertificateFile(name), getKeyFile(name));
  }

  private void createAuthority() throws IOException {
    // Distinct names let a CA file hold an old and a new authority during a rotation.
    X500Principal name =
        new X500Principal("CN=Tandem CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          startCertificate(name, name, keys.getPublic(), CA_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeFiles(CA_NAME, builder, keys.getPrivate(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the CA in " + directory + ": " + e.getMessage(), e);
    }
  }

  @SuppressWarnings("JavaUtilDate") // The builder takes no other type.
  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static boolean isIpAddress(String host) {
    return NetUtil.isValidIpV4Address(host)
        || (host.matches("[0-9a-fA-F:]+") && NetUtil.isValidIpV6Address(host));
  }

  private void writeFiles(
      String name, X509v3CertificateBuilder builder, PrivateKey issuerKey, PrivateKey ownKey)
      throws IOException, OperatorCreationException {
    String algorithm = issuerKey.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA";
    byte[] encoded =
        builder.build(new JcaContentSignerBuilder(algorithm).build(issuerKey)).getEncoded();
    writePem(getKeyFile(name), new PemObject("PRIVATE KEY", ownKey.getEncoded()), "rw-------");
    writePem(getCertificateFile(name), new PemObject("CERTIFICATE", encoded), "rw-r--r--");
  }

  /** Replaces {@code file} atomically, because a running node may read it at any time. */
  private void writePem(Path file, PemObject content, String permissions) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(content);
    }
    // Only its owner can read a temporary file, from its creation on.
    Path temporaryFile = Files.createTempFile(directory, ".new-", ".pem");
    try {
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      FileTrees.replaceFile(file, temporaryFile.toAbsolutePath(), text.toString().getBytes(UTF_8));
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private Path getCertificateFile(String name) {
    return directory.resolve(name + ".pem");
  }

  private Path getKeyFile(String name) {
    return directory.resolve(name + "-key.pem");
  }
}
