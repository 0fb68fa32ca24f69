package io.tandemlog.protocol.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS 1.3 contexts for a set of files. They use BoringSSL if tcnative is on the class path, and
 * the JDK otherwise. Thread-safe. Callers get a context for each connection, so that a reload takes
 * effect.
 */
public final class TlsContexts {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContexts.class);
  private static final String PROTOCOL = "TLSv1.3";
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(14);

  private final TlsFiles files;
  private volatile Contexts contexts;
  private List<String> loadedTexts;
  private String lastWarning = "";

  private record Contexts(
      SslContext dialing,
      @Nullable SslContext accepting,
      @Nullable SslContext https,
      Instant expiry) {}

  /** Loads and validates {@code files}. */
  public TlsContexts(TlsFiles files) throws IOException {
    this.files = files;
    loadedTexts = readTexts();
    contexts = createContexts(loadedTexts);
  }

  /** Returns a server context that asks for no client certificate. */
  public SslContext getHttpsContext() {
    return requireNonNull(contexts.https, "an HTTPS server needs a certificate");
  }

  /** Loads the files if they have changed, and keeps the present contexts if they are invalid. */
  public synchronized void reloadFiles() {
    try {
      List<String> texts = readTexts();
      if (!texts.equals(loadedTexts)) {
        contexts = createContexts(texts);
        loadedTexts = texts;
        LOGGER.info("Reloaded the TLS files");
      }
      Instant expiry = contexts.expiry;
      warnOnce(
          Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(expiry)
              ? "The certificate " + files.certificateFile() + " is valid only until " + expiry
              : "");
    } catch (IOException e) {
      warnOnce("Keeping the previous TLS files: " + NettyConnection.describe(e));
    }
  }

  /** Returns the context that verifies a server's certificate, and presents any own certificate. */
  SslContext getDialingContext() {
    return contexts.dialing;
  }

  /** Returns the context that accepts a node with a certificate, and a client without one. */
  SslContext getAcceptingContext() {
    return requireNonNull(contexts.accepting, "a listener needs a certificate");
  }

  private void warnOnce(String warning) {
    if (!warning.isEmpty() && !warning.equals(lastWarning)) {
      LOGGER.warn("{}", warning);
    }
    lastWarning = warning;
  }

  private List<String> readTexts() throws IOException {
    List<String> texts = new ArrayList<>();
    for (Path file :
        Arrays.<@Nullable Path>asList(files.caFile(), files.certificateFile(), files.keyFile())) {
      texts.add(file == null ? "" : PemFiles.readText(file));
    }
    return texts;
  }

  private Contexts createContexts(List<String> texts) throws IOException {
    TrustManagerFactory trust = createTrust(texts.get(0));
    SslContextBuilder dialing =
        SslContextBuilder.forClient().protocols(PROTOCOL).trustManager(trust);
    Path certificateFile = files.certificateFile();
    if (certificateFile == null) {
      return new Contexts(dialing.build(), null, null, Instant.MAX);
    }
    X509Certificate[] chain = PemFiles.parseCertificates(certificateFile, texts.get(1));
    PrivateKey key = PemFiles.parseKey(requireNonNull(files.keyFile()), texts.get(2), chain[0]);
    checkNodeCertificate(trust, chain);
    SslContextBuilder server = SslContextBuilder.forServer(key, chain).protocols(PROTOCOL);
    SslContext https = server.build();
    Contexts created =
        new Contexts(
            dialing.keyManager(key, chain).build(),
            server.trustManager(trust).clientAuth(ClientAuth.OPTIONAL).build(),
            https,
            chain[0].getNotAfter().toInstant());
    checkHandshake(created);
    return created;
  }

  /** Connects the node to itself in memory, because TLS supports fewer keys than the JDK parses. */
  private void checkHandshake(Contexts created) throws IOException {
    SslHandler dialer = created.dialing.newHandler(ByteBufAllocator.DEFAULT);
    SSLParameters parameters = dialer.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("");
    dialer.engine().setSSLParameters(parameters);
    SslHandler acceptor = requireNonNull(created.accepting).newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(dialer);
    EmbeddedChannel server = new EmbeddedChannel(acceptor);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound((Object) client.readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound((Object) server.readOutbound());
        }
      }
    } catch (DecoderException e) {
      throw new IOException(
          files.certificateFile()
              + " completes no TLS handshake; use an RSA, P-256 or P-384 key: "
              + NettyConnection.describe(e));
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        channel.close().awaitUninterruptibly();
        channel.releaseOutbound();
      }
    }
  }

  private TrustManagerFactory createTrust(String text) throws IOException {
    try {
      Path caFile = files.caFile();
      KeyStore store = null;
      if (caFile != null) {
        store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate certificate : PemFiles.parseCertificates(caFile, text)) {
          store.setCertificateEntry("ca-" + store.size(), certificate);
        }
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      return trust;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the trusted authorities: " + e.getMessage(), e);
    }
  }

  /** Refuses a certificate that other nodes, which have the same CA file, would refuse. */
  private void checkNodeCertificate(TrustManagerFactory trust, X509Certificate[] chain)
      throws IOException {
    try {
      X509TrustManager manager = (X509TrustManager) trust.getTrustManagers()[0];
      chain[0].checkValidity();
      manager.checkClientTrusted(chain, "UNKNOWN");
      manager.checkServerTrusted(chain, "UNKNOWN");
    } catch (GeneralSecurityException e) {
      throw new IOException(
          String.format(
              "%s is not a valid server and client certificate of the CA in %s: %s",
              files.certificateFile(), files.caFile(), e.getMessage()),
          e);
    }
  }
}
