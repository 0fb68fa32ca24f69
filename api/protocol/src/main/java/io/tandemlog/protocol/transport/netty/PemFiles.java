package io.tandemlog.protocol.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.SecretFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and keys. No error message contains a file's content. */
public final class PemFiles {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  public static String readText(Path file) throws IOException {
    return new String(SecretFiles.readBytes(file, MAX_FILE_BYTES), UTF_8);
  }

  /** Returns the one or more certificates in {@code text}, the content of {@code file}. */
  public static X509Certificate[] parseCertificates(Path file, String text) throws IOException {
    String message = file + " is not a PEM file of certificates";
    try {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)))
              .toArray(new X509Certificate[0]);
      if (certificates.length == 0) {
        throw new IOException(message);
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(message, e);
    }
  }

  /** Returns the key in {@code text}, the content of {@code file}, if it is the certificate's. */
  public static PrivateKey parseKey(Path file, String text, X509Certificate certificate)
      throws IOException {
    Matcher matcher = KEY_PATTERN.matcher(text);
    if (!matcher.find()) {
      throw new IOException(
          file + " has no unencrypted PKCS #8 key; \"openssl pkcs8 -topk8 -nocrypt\" converts one");
    }
    String message =
        file
            + " is not the EC or RSA key of the certificate "
            + certificate.getSubjectX500Principal();
    try {
      String algorithm = certificate.getPublicKey().getAlgorithm();
      PrivateKey key =
          KeyFactory.getInstance(algorithm)
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
      Signature signature =
          Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new IOException(message);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(message, e);
    }
  }
}
