package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.cli.server.ParsedSettings;
import io.tandemlog.cli.tls.CertificateAuthority;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.TlsContexts;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates, on nodes that run in this process and use real sockets. */
@SuppressWarnings("NullAway.Init") // JUnit sets the directory.
class TlsClusterTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;

  private final List<Server> servers = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(Server::kill);
    assertThat(failures).isEmpty();
  }

  @Test
  void certificateThatCompletesNoHandshakeIsRefused() throws Exception {
    assertThat(new TlsContexts(createSelfSignedCertificate("secp384r1")).getHttpsContext())
        .isNotNull();
    TlsFiles files = createSelfSignedCertificate("secp521r1");

    assertThatThrownBy(() -> new TlsContexts(files))
        .hasMessageContaining("completes no TLS handshake");
  }

  @SuppressWarnings("JavaUtilDate") // The builder takes no other type.
  private TlsFiles createSelfSignedCertificate(String curve) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    var keys = generator.generateKeyPair();
    X500Principal name = new X500Principal("CN=node");
    var certificate =
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, new Date(0), new Date(1L << 43), name, keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    Path file = writePem("CERTIFICATE", certificate.getEncoded());
    return new TlsFiles(file, file, writePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private Path writePem(String type, byte[] content) throws Exception {
    Path file = Files.createTempFile(directory, "tls", ".pem");
    try (PemWriter writer = new PemWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(new PemObject(type, content));
    }
    return file;
  }

  @Test
  void foreignNodeJoinsOnlyAfterItHasReloadedACertificateOfTheCluster() throws Exception {
    TlsFiles own = createCertificate("own", HOST);
    String address = startNode(own);
    String clusterId =
        runCommand(address, own, "cluster init --replicas 1 --partitions 1 --json")
            .assertExitCode(0)
            .parseJson()
            .path("cluster_id")
            .asString();
    String foreignAddress = LoopbackAddresses.findFreeAddress();
    servers.removeLast().close();
    startNodeAt(address, own, List.of("--join=" + foreignAddress));

    // The foreign node trusts the cluster, so only the cluster's check stands in its way.
    TlsFiles foreign = createCertificate("foreign", HOST);
    appendFile(own.caFile(), foreign.caFile());
    startNodeAt(foreignAddress, foreign, List.of("--join=" + address, "--cluster-id=" + clusterId));
    String summary;
    do {
      Thread.sleep(100);
      summary =
          runCommand(foreignAddress, foreign, "status --json")
              .parseJson()
              .path("summary")
              .asString();
    } while (!summary.contains(address));
    assertThat(summary).containsPattern("TLS failed|only a node may run the join commands");
    try (RawConnection peer =
        new RawConnection(address, foreign, Hello.ofPeer(0, "", new byte[32]))) {
      assertThat(peer.takeFrame().body().toString(UTF_8))
          .containsPattern("TLS failed|needs a node's credential");
    }
    assertThat(countNodes(address, own)).isEqualTo(1);

    copyFile(own.keyFile(), foreign.keyFile());
    copyFile(own.certificateFile(), foreign.certificateFile());
    while (countNodes(address, own) < 2) {
      Thread.sleep(100);
    }
  }

  @Test
  void certificateThatOnlyCopiesTheIssuerNameIsRefused() throws Exception {
    TlsFiles own = createCertificate("own", HOST);
    String address = startNode(own);
    TlsFiles forged = ForgedCertificates.createWithIssuerOf(own, directory.resolve("forged"));
    try (RawConnection peer =
        new RawConnection(address, forged, Hello.ofPeer(0, "", new byte[32]))) {
      RawConnection.Frame frame = peer.takeFrame();
      assertThat(frame.type()).isEqualTo(RawConnection.CLOSED);
    }
    try (RawConnection peer =
        new RawConnection(
            address,
            own,
            Hello.ofPeer(
                0,
                "",
                Arrays.copyOf(
                    new byte[] {
                      1,
                      2,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      (byte) MessageVersions.BUILD.min(),
                      (byte) MessageVersions.BUILD.max()
                    },
                    48)))) {
      assertThat(peer.takeConnectionError().message()).contains("does not accept peers yet");
    }
  }

  @Test
  void nodeKeepsItsCertificateUntilTheNewFilesAreValid() throws Exception {
    TlsFiles first = createCertificate("first", HOST);
    TlsFiles second = createCertificate("second", HOST);
    TlsFiles current = createCertificate("current", HOST);
    copyFile(first.caFile(), current.caFile());
    copyFile(first.keyFile(), current.keyFile());
    copyFile(first.certificateFile(), current.certificateFile());
    String address = startNode(current);
    runCommand(address, first, "cluster init --replicas 1 --partitions 1").assertExitCode(0);
    TlsContexts contexts = requireNonNull(servers.getFirst().getTls());

    copyFile(second.certificateFile(), current.certificateFile());
    contexts.reloadFiles();
    runCommand(address, first, "append a x").assertExitCode(0);
    assertThatThrownBy(() -> new TlsContexts(current))
        .hasMessageContaining("is not the EC or RSA key");

    copyFile(second.keyFile(), current.keyFile());
    contexts.reloadFiles();
    runCommand(address, first, "append a x").assertExitCode(0);
    assertThatThrownBy(() -> new TlsContexts(current))
        .hasMessageContaining("not a valid server and client certificate");

    copyFile(second.caFile(), current.caFile());
    contexts.reloadFiles();
    runCommand(address, second, "append a x").assertExitCode(0);
    assertThat(runCommand(address, first, "append a x").assertExitCode(1).error())
        .contains("TLS failed");
  }

  @Test
  void clientVerifiesTheHostName() throws Exception {
    TlsFiles files = createCertificate("own", "another-host.example");
    assertThat(runCommand(startNode(files), files, "status").assertExitCode(1).error())
        .contains("TLS failed", HOST);
  }

  @Test
  void mismatchOfTlsAndPlaintextIsNamed() throws Exception {
    TlsFiles files = createCertificate("own", HOST);
    assertThat(runCommand(startNode(files), null, "status").assertExitCode(1).error())
        .contains("the server requires TLS");
    assertThat(runCommand(startNode(null), files, "status").assertExitCode(1).error())
        .contains("the server does not use TLS");
  }

  @Test
  void invalidAndUnfinishedHandshakesEndOnlyTheirConnections() throws Exception {
    TlsFiles files = createCertificate("own", HOST);
    String address = startNode(files);
    for (String input : List.of("GET / HTTP/1.1\r\n\r\n", "\26\3\1\0\5abcde", "\26\3\1", "")) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), Addresses.parse(address).getPort())) {
        socket.getOutputStream().write(input.getBytes(UTF_8));
        assertThat(socket.getInputStream().readAllBytes().length).isLessThan(100);
      }
    }
    runCommand(address, files, "cluster init --replicas 1 --partitions 1").assertExitCode(0);
    assertThat(
            runCommand(address, files, "status --json --counters")
                .parseJson()
                .at("/nodes/0/counters/security.tls_failed")
                .asInt())
        .isPositive();
    assertThat(runCommand(address, files, "token create a --allow admin").assertExitCode(2).error())
        .contains("--secret-file");
  }

  @Test
  void credentialIsNotSentToAnotherMachineWithoutTls() {
    assertThatThrownBy(
            () -> TandemClient.builder().servers("node.invalid:7400").token("x").validateSettings())
        .hasMessageContaining("unencrypted");
  }

  @Test
  void keysAreReadableOnlyByTheirOwnerAndTheCaIsKept() throws IOException {
    TlsFiles files = createCertificate("own", HOST);
    String authority = Files.readString(requireNonNull(files.caFile()));
    String certificate = Files.readString(requireNonNull(files.certificateFile()));
    createCertificate("own", HOST);
    assertThat(files.caFile()).hasContent(authority);
    assertThat(Files.readString(files.certificateFile())).isNotEqualTo(certificate);
    for (Path key : List.of(requireNonNull(files.keyFile()), directory.resolve("own/ca-key.pem"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
    for (String host : List.of("../x", "host:7400", "ca", "")) {
      CommandResult.runCommand("tls", "create", "--dir=" + directory, host).assertExitCode(2);
    }
  }

  private TlsFiles createCertificate(String name, String host) {
    Path output = directory.resolve(name);
    CommandResult.runCommand("tls", "create", "--dir=" + output, host).assertExitCode(0);
    return new TlsFiles(
        CertificateAuthority.getCaFile(output),
        output.resolve(host + ".pem"),
        output.resolve(host + "-key.pem"));
  }

  private String startNode(@Nullable TlsFiles files, String... joinAddresses) throws IOException {
    return startNodeAt(
        LoopbackAddresses.findFreeAddress(),
        files,
        Arrays.stream(joinAddresses).map(join -> "--join=" + join).toList());
  }

  private String startNodeAt(String address, @Nullable TlsFiles files, List<String> options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--data-dir=" + directory.resolve("node-" + servers.size()),
                "--listen=" + address,
                "--loops=2",
                "--handshake-timeout=500ms"));
    arguments.addAll(options);
    if (files != null) {
      arguments.addAll(
          List.of(
              "--tls-ca=" + files.caFile(),
              "--tls-cert=" + files.certificateFile(),
              "--tls-key=" + files.keyFile()));
    }
    servers.add(Server.start(ParsedSettings.parseArguments(arguments), failures::add));
    return address;
  }

  private static int countNodes(String address, TlsFiles files) {
    return runCommand(address, files, "status --json").parseJson().path("nodes").size();
  }

  private static CommandResult runCommand(
      String address, @Nullable TlsFiles files, String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.add("--servers=" + address);
    if (files != null) {
      arguments.add("--tls-ca=" + files.caFile());
    }
    return CommandResult.runCommand(arguments.toArray(String[]::new));
  }

  private static void copyFile(@Nullable Path source, @Nullable Path target) throws IOException {
    Files.copy(requireNonNull(source), requireNonNull(target), StandardCopyOption.REPLACE_EXISTING);
  }

  private static void appendFile(@Nullable Path source, @Nullable Path target) throws IOException {
    Files.write(
        requireNonNull(target),
        Files.readAllBytes(requireNonNull(source)),
        StandardOpenOption.APPEND);
  }
}
