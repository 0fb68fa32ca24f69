package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes in this process, with HTTP, and calls to the first of them. */
final class HttpCluster implements AutoCloseable {
  static final String SECRET = "secret-of-the-test-cluster";
  static final String ALLOWED_ORIGIN = "https://dashboard.example";
  static final int MAX_VIEWER_COUNT = 320;
  static final JsonMapper JSON = new JsonMapper();
  private static final AtomicInteger KEY_COUNT = new AtomicInteger();

  final List<Server> servers = new ArrayList<>();
  final TandemClient client;
  final HttpClient http;
  private final List<HttpServer> httpServers = new ArrayList<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final boolean isSecure;

  /** Starts nodes that belong to no cluster. Secure ones have TLS and {@link #SECRET}. */
  HttpCluster(Path directory, int nodeCount, boolean isSecure, long httpMemoryBytes)
      throws Exception {
    this(directory, nodeCount, isSecure, httpMemoryBytes, false);
  }

  /** With {@code isFirstNodeOpen}, the first node of a secure cluster lacks the secret. */
  HttpCluster(
      Path directory,
      int nodeCount,
      boolean isSecure,
      long httpMemoryBytes,
      boolean isFirstNodeOpen)
      throws Exception {
    this(directory, nodeCount, isSecure, httpMemoryBytes, isFirstNodeOpen, storage -> storage);
  }

  HttpCluster(
      Path directory,
      int nodeCount,
      boolean isSecure,
      long httpMemoryBytes,
      boolean isFirstNodeOpen,
      UnaryOperator<StorageSettings> storageEditor)
      throws Exception {
    this.isSecure = isSecure;
    TlsFiles tls = isSecure ? TestCertificates.issueCertificate(directory.resolve("tls")) : null;
    List<String> addresses = LoopbackAddresses.findFreeAddresses(nodeCount);
    for (String address : addresses) {
      ServerSettings plain =
          ServerSettings.createEmbedded(
              directory.resolve("node-" + servers.size()), address, addresses);
      NodeSettings node = plain.node();
      servers.add(
          Server.start(
              new ServerSettings(
                  plain.dataDirectory(),
                  plain.continuityDirectory(),
                  address,
                  plain.loopCount(),
                  plain.cycle(),
                  plain.stopTimeout(),
                  storageEditor.apply(plain.storage()),
                  new NodeSettings(
                      address,
                      addresses,
                      node.cluster(),
                      "",
                      !isSecure
                          ? node.authenticator()
                          : new SharedSecret(
                              isFirstNodeOpen && servers.isEmpty() ? "" : SECRET, true),
                      limitConnections(node.sessions()),
                      node.data(),
                      node.replication(),
                      node.control(),
                      node.scrub(),
                      node.memoryPoolBytes()),
                  tls,
                  null),
              failures::add));
      httpServers.add(
          HttpServer.start(
              servers.getLast(),
              new HttpSettings(
                  "127.0.0.1:0",
                  Set.of("tandem.example"),
                  Set.of(ALLOWED_ORIGIN),
                  1,
                  16,
                  MAX_VIEWER_COUNT,
                  Compression.ZSTD,
                  httpMemoryBytes)));
    }
    ClientBuilder clientBuilder =
        TandemClient.builder().servers(addresses.getLast()).pinGateway(isFirstNodeOpen);
    HttpClient.Builder httpBuilder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (isSecure) {
      clientBuilder.token(SECRET).tls(tls.caFile());
      httpBuilder.sslContext(createTlsContext(tls.caFile()));
    }
    client = clientBuilder.build();
    http = httpBuilder.build();
  }

  /** HTTP has limits of its own, so the tests' viewers may exceed this one. */
  private static SessionSettings limitConnections(SessionSettings base) {
    return new SessionSettings(
        base.handshakeTimeout(),
        base.keepaliveInterval(),
        base.silenceTimeout(),
        base.laneWindowBytes(),
        base.softLimitBytes(),
        base.hardLimitBytes(),
        MAX_VIEWER_COUNT / 2,
        base.isRelayEnabled());
  }

  HttpCluster initialize() throws Exception {
    return initialize(servers.size());
  }

  HttpCluster initialize(int replicaCount) throws Exception {
    waitUntil(() -> getStatus().path("nodes").size() == servers.size());
    client.admin("init", "{\"partitions\":4,\"replicas\":" + replicaCount + "}").join();
    waitUntil(
        () ->
            getStatus().path("healthy").asBoolean() && send("/rejoined", null).statusCode() == 200);
    return this;
  }

  /** The test's own timeout ends a wait for a condition that never holds. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  /** Returns the executable {@code name} in PATH, or skips the test. */
  static String findProgram(String name) {
    Path program =
        Arrays.stream(System.getenv("PATH").split(":", -1))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst()
            .orElse(null);
    if (program == null) {
      System.err.println("SKIPPED: a test needs " + name + ", which is not in PATH");
    }
    org.junit.jupiter.api.Assumptions.assumeTrue(program != null, name + " is not in PATH");
    return program.toString();
  }

  /** Returns a transaction with a new idempotency key. */
  static String formatAppend(String stream, String data) {
    return addKey(formatKeylessAppend(stream, data));
  }

  static String addKey(String transaction) {
    return "{\"idempotency_key\":\"%09d\",%s"
        .formatted(KEY_COUNT.incrementAndGet(), transaction.substring(1));
  }

  static String formatKeylessAppend(String stream, String data) {
    return JSON.writeValueAsString(
        Map.of("appends", List.of(Map.of("stream", stream, "data", data))));
  }

  static List<JsonNode> parseLines(String text) {
    return text.lines().map(JSON::readTree).toList();
  }

  String findStreamLedBy(int nodeIndex) {
    int nodeId = servers.get(nodeIndex).getNode().getNodeId();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "stream-" + index)
        .filter(
            stream -> JSON.readTree(client.explain(stream).join()).path("leader").asInt() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  void stopHttpServer(int nodeIndex) {
    httpServers.remove(nodeIndex).close();
  }

  /** Stops a node and its HTTP server, as SIGTERM does. */
  void stopNode(int nodeIndex, Duration timeout) {
    httpServers.get(nodeIndex).stopWithNode(timeout);
  }

  /** Blocks the first node's loops until the result is completed. */
  CompletableFuture<Void> pauseLoops() {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    servers.getFirst().getLoops().forEach(loop -> loop.execute(resumption::join));
    return resumption;
  }

  /** Makes the first node's wall clock appear to have skipped a day. */
  void simulateSuspend() {
    long earlierMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
    httpServers.getFirst().services.pauses().recordClocks(System.nanoTime(), earlierMillis);
  }

  HttpServices getServices() {
    return httpServers.getFirst().services;
  }

  long getExclusiveClientCount() {
    return httpServers.getFirst().services.clients().getUsedAmount();
  }

  int getPort(int nodeIndex) {
    return httpServers.get(nodeIndex).getPort();
  }

  URI getUri(String path) {
    return URI.create((isSecure ? "https" : "http") + "://127.0.0.1:" + getPort(0) + path);
  }

  /** Returns a GET if {@code body} is null, and a POST otherwise. Headers are names and values. */
  HttpRequest createRequest(String path, String body, String... headers) {
    HttpRequest.Builder request = HttpRequest.newBuilder(getUri(path));
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }

  HttpResponse<String> send(String path, String body, String... headers) throws Exception {
    return http.send(createRequest(path, body, headers), HttpResponse.BodyHandlers.ofString());
  }

  /** Writes {@code request} to a new socket, whose receive buffer is small. */
  Socket sendRaw(String request) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), getPort(0)));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  /** Returns all that the node sends for {@code request} until it closes the connection. */
  String exchangeRaw(String request) throws IOException {
    try (Socket socket = sendRaw(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  double getMetric(String series) throws Exception {
    String text = send("/metrics", null, "Authorization", "Bearer " + SECRET).body();
    return text.lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findFirst()
        .orElseThrow();
  }

  void append(String stream, String... records) {
    Transaction.Builder transaction = Transaction.builder();
    Arrays.stream(records).forEach(data -> transaction.append(stream, data));
    client.commit(transaction.build()).join();
  }

  String createToken(String name, String... grants) {
    String token = Tokens.createToken(new java.security.SecureRandom());
    registerToken(name, token, grants);
    return token;
  }

  void registerToken(String name, String token, String... grants) {
    client
        .admin(
            "token.create",
            JSON.writeValueAsString(
                Map.of("name", name, "sha256", Tokens.hashToken(token), "grants", grants)))
        .join();
  }

  @Override
  public void close() {
    http.shutdownNow();
    client.close();
    httpServers.forEach(HttpServer::close);
    servers.forEach(Server::kill);
    assertThat(failures).isEmpty();
  }

  JsonNode getStatus() {
    return JSON.readTree(client.admin("status", "{}").join());
  }

  private static SSLContext createTlsContext(Path caFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
