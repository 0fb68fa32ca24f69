package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.cli.tls.LocalCertificateIssuer;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.kernel.security.Right;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Tokens and TLS on three node processes, through the command line and the Java client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // startCluster sets the fields.
class TokenClusterTest {
  private static final String SECRET = "the-secret-of-this-test";
  private static final String STREAM_RIGHTS = "append,read,sender,manage";

  /** Each command, after the right that it needs on the prefix {@code t/}. */
  private static final List<String> OPERATIONS =
      List.of(
          "append append t/a data",
          "sender append t/a data",
          "read read t/a",
          "read follow t/a",
          "read stat t/a",
          "read streams t/",
          "read explain t/a",
          "manage trim t/a 1",
          "manage delete t/b",
          "monitor status",
          "admin cluster init",
          "admin retention list",
          "admin retention set --prefix t/x --off",
          "admin node safe-to-stop 1",
          "admin node drain 1",
          "admin node remove 1",
          "admin token list",
          "admin token create other --allow admin",
          "admin token revoke other");

  private final List<String> issuedTokens = new ArrayList<>();
  private Path directory;
  private Path secretFile;
  private Path caFile;
  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    secretFile = Files.writeString(directory.resolve("secret"), SECRET);
    cluster =
        new LocalCluster(
            new LocalClusterOptions(directory.resolve("cluster"), 3)
                .partitionCount(4)
                .tls(new LocalCertificateIssuer())
                .secret(SECRET)
                .serverArguments(List.of("--secret-file=" + secretFile))
                .jvmOptions(
                    List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-Xmx512m")));
    cluster.start();
    caFile = requireNonNull(cluster.getCredentials().caFile());
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void missingWrongAndRevokedCredentialsAreRefusedForEveryCommand() throws IOException {
    String revoked = createToken("revoked", STREAM_RIGHTS + ":", "admin");
    runCommand(SECRET, "token revoke revoked").assertExitCode(0);
    for (String operation : OPERATIONS) {
      String command = operation.split(" ", 2)[1];
      assertRefused(runCommand("", command), "UNAUTHENTICATED");
      assertRefused(runCommand(SECRET + "x", command), "UNAUTHENTICATED");
      assertRefused(runCommand(revoked + "x", command), "missing or wrong");
      assertRefused(runCommand(revoked, command), "the token was revoked");
    }
  }

  @Test
  void tokenWithALifetimeExpires() throws IOException {
    String valid = createToken("valid", "read: --expires-in 7d");
    String expired = createToken("expired", "read: --expires-in 1ms");

    runCommand(valid, "read t/a").assertExitCode(0);
    assertRefused(runCommand(expired, "read t/a"), "the token has expired");
    assertThat(runCommand(SECRET, "token list").output())
        .containsPattern("expired +expired +read: +\\d{4}-")
        .containsPattern("valid +active +read: +\\d{4}-");
  }

  @Test
  void eachCommandNeedsItsOwnRightOnItsOwnPrefix() throws IOException {
    Map<String, String> tokensByMissingRight = new HashMap<>();
    for (Right missing : Right.values()) {
      List<String> grants = new ArrayList<>(List.of(STREAM_RIGHTS + ":u/"));
      for (Right right : Right.values()) {
        if (right != missing && !(missing == Right.MONITOR && right == Right.ADMIN)) {
          grants.add(right + (right.isScoped() ? ":t/" : ""));
        }
      }
      tokensByMissingRight.put(
          missing.toString(), createToken("no-" + missing, grants.toArray(String[]::new)));
    }
    for (String operation : OPERATIONS) {
      String[] parts = operation.split(" ", 2);
      CommandResult result =
          runCommand(requireNonNull(tokensByMissingRight.get(parts[0])), parts[1]);
      assertRefused(result, "has no " + parts[0] + " right");
    }
    assertThat(runCommand(SECRET, "read t/a").assertExitCode(0).output()).isEmpty();

    runCommand(SECRET, "append t/b data").assertExitCode(0);
    String complete = createToken("complete", STREAM_RIGHTS + ":t/", "admin");
    for (String operation : OPERATIONS) {
      // These would not end, or would take the node away.
      if (!operation.matches(".* (follow|drain|remove|safe-to-stop) .*")) {
        runCommand(complete, operation.split(" ", 2)[1]).assertExitCode(0);
      }
    }
  }

  @Test
  void failedConditionShowsItsValueOnlyWithTheReadRight() throws IOException {
    String token = createToken("conditional", "append,sender:c/", "read:c/readable");
    try (TandemClient client = createBuilder(token).connect()) {
      for (String stream : List.of("c/readable", "c/hidden")) {
        client
            .commit(Transaction.builder().append(stream, "x").setCursor(stream, "c", 1).build())
            .join();
        for (Transaction.Builder failing :
            List.of(
                Transaction.builder().expectCursor(stream, "c", 0),
                Transaction.builder().append(stream, "x").expectOffset(0))) {
          TandemException error =
              client
                  .commit(failing.build())
                  .handle((_, failure) -> TandemException.unwrap(failure))
                  .join();
          boolean isReadable = stream.equals("c/readable");
          assertThat(error.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
          assertThat(error.getCondition()).isNotEmpty();
          assertThat(error.getActualValue()).isEqualTo(isReadable ? 1 : Long.MIN_VALUE);
          assertThat(error.getMessage().contains("1")).as(error.getMessage()).isEqualTo(isReadable);
        }
      }
    }
  }

  @Test
  void transactionIsRefusedWholeIfAnyPartIsOutOfScope() throws IOException {
    String token = createToken("agent", "append,read,sender:a/", "append:inbox/");
    try (TandemClient client = createBuilder(token).connect()) {
      for (Transaction.Builder refused :
          List.of(
              Transaction.builder().append("a/1", "x").append("b/1", "x").expectOffset(5),
              Transaction.builder().append("a/1", "x").sender("inbox/1").idempotencyKey("k"),
              Transaction.builder().append("a/1", "x").setCursor("inbox/1", "c", 1),
              Transaction.builder().append("a/1", "x").expectCursor("inbox/1", "c", 1))) {
        assertFails(() -> client.commit(refused.build()).join(), ErrorCode.PERMISSION_DENIED);
      }
      Transaction permitted =
          Transaction.builder()
              .append("a/1", "x")
              .expectOffset(0)
              .append("inbox/1", "x")
              .setCursor("a/1", "c", 1)
              .build();
      client.commit(permitted).join();
      assertFails(() -> client.stat(List.of("a/1", "inbox/1")).join(), ErrorCode.PERMISSION_DENIED);
      assertThat(client.stat("a/1").join().cursors()).containsEntry("c", 1L);
    }
    try (TandemClient client = createBuilder(createToken("trimmer", "manage:a/")).connect()) {
      assertThat(client.trim("a/1", 1).join().cursors()).isEmpty();
    }
  }

  @Test
  void listingPagesThroughReadableStreamsOnly() throws IOException {
    runCommand(SECRET, "append l/a x l/b1 x l/b2 x l/b3 x l/c x l/e1 x l/e2 x l/f x")
        .assertExitCode(0);
    String token = createToken("lister", "read:l/e", "read:l/b", "read:l/b2", "read:l/d");
    try (TandemClient client = createBuilder(token).connect()) {
      for (int pageSize = 1; pageSize <= 6; pageSize++) {
        List<String> names = new ArrayList<>();
        List<StreamSummary> page;
        do {
          page = client.listStreams("", names.isEmpty() ? "" : names.getLast(), pageSize).join();
          page.forEach(summary -> names.add(summary.name()));
        } while (page.size() == pageSize);
        assertThat(names).containsExactly("l/b1", "l/b2", "l/b3", "l/e1", "l/e2");
      }
      assertThat(client.listStreams("l/e2", "", 9).join()).hasSize(1);
      assertThat(client.listStreams("", "z", 9).join()).isEmpty();
    }
  }

  @Test
  void revocationEndsFollowsOnEveryNode() throws Exception {
    String token = createToken("follower", "read:f/");
    runCommand(SECRET, "append f/1 first").assertExitCode(0);
    List<TandemClient> clients =
        cluster.getAddresses().stream()
            .map(address -> createBuilder(token).servers(address).connect())
            .toList();
    List<RecordIterator> follows = clients.stream().map(client -> follow(client, "f/1")).toList();
    follows.forEach(follow -> assertThat(follow.next().getText()).isEqualTo("first"));

    runCommand(SECRET, "token revoke follower").assertExitCode(0);

    follows.forEach(follow -> assertFails(follow::next, ErrorCode.UNAUTHENTICATED));
    clients.forEach(TandemClient::close);
    String successor = createToken("follower", "read:f/");
    runCommand(successor, "read f/1").assertExitCode(0);
    assertRefused(runCommand(token, "read f/1"), "UNAUTHENTICATED");
  }

  @Test
  void tokenLimitsItsConnectionsAndFollows() throws Exception {
    runCommand(SECRET, "append m/1 x").assertExitCode(0);
    String command = "token create limited --allow read:m/ --max-connections 1 --max-follows 1";
    String token = runCommand(SECRET, command).assertExitCode(0).output().strip();
    try (TandemClient client = createBuilder(token).connect();
        RawConnection second = connectRaw(Hello.ofClient(0, token, new byte[16]))) {
      assertThat(second.takeConnectionError().message()).contains("limit of 1 connections");
      try (RecordIterator first = follow(client, "m/1")) {
        assertThat(first.next().getText()).isEqualTo("x");
        assertFails(follow(client, "m/1")::next, ErrorCode.LIMIT_EXCEEDED);
      }
      client.stat("m/1").join();
      assertThat(follow(client, "m/1").next().getText()).isEqualTo("x");
    }
    // Connecting waits until the node has released the first connection, and so its follow.
    try (TandemClient client = createBuilder(token).connect()) {
      assertThat(follow(client, "m/1").next().getText()).isEqualTo("x");
    }
  }

  @Test
  void noClientCanPoseAsANode() throws Exception {
    for (String credential : List.of(SECRET, createToken("poser", "admin"))) {
      try (RawConnection peer = connectRaw(Hello.ofPeer(0, credential, new byte[32]))) {
        assertThat(peer.takeConnectionError().message()).contains("needs a node's credential");
      }
      try (TandemClient client = createBuilder(credential).connect()) {
        for (String step : List.of("register", "register-v2", "identify", "form", "invite")) {
          assertFails(() -> client.admin("join." + step, "{}").join(), ErrorCode.PERMISSION_DENIED);
        }
      }
      // A session's MESSAGES frame is what would carry a relayed handshake.
      try (RawConnection client = connectRaw(Hello.ofClient(0, credential, new byte[16]))) {
        assertThat(client.takeFrame().type()).isEqualTo(FrameType.WELCOME);
        client.sendFrame(129, body -> body.writeInt(0).writeByte(240).writeInt(2));
        assertThat(client.takeConnectionError().code()).isEqualTo(ErrorCode.MALFORMED_FRAME);
      }
    }
  }

  @Test
  void invalidTokenCommandsNameTheCause() throws IOException {
    createToken("taken", "monitor");
    Map<String, String> messagesByCommand =
        Map.of(
            "token create taken --allow admin", "exists",
            "token create x --allow read", "needs a prefix",
            "token create x --allow admin:a", "takes no prefix",
            "token create x --allow write:a", "unknown right",
            "token create x! --allow admin", "1 to 64 letters",
            "token create x --allow admin --max-follows 0", "max_follows",
            "token revoke unknown", "no token has this name");
    for (Map.Entry<String, String> entry : messagesByCommand.entrySet()) {
      assertThat(runCommand(SECRET, entry.getKey()).assertExitCode(2).error())
          .contains(entry.getValue());
    }
  }

  @Test
  void clientWorksWithTheTlsOfTheJdk() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Dio.netty.handler.ssl.noOpenSsl=true",
            "-cp",
            System.getProperty("java.class.path"),
            TandemCommand.class.getName(),
            "append",
            "j/1",
            "x".repeat(100_000));
    builder.environment().put("TANDEM_SERVERS", cluster.getAddress(0));
    builder.environment().put("TANDEM_TLS_CA", caFile.toString());
    builder.environment().put("TANDEM_TOKEN", createToken("jdk", "append,sender:j/"));
    Process process = builder.redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("\"committed\"");
  }

  /** Runs last, because it leaves the cluster without a majority. */
  @Test
  @Order(Integer.MAX_VALUE)
  void restartedNodeKnowsTheTokensWithoutAControllerAndStoresNoCredential() throws Exception {
    String withdrawn = createToken("withdrawn", "admin");
    runCommand(SECRET, "token revoke withdrawn").assertExitCode(0);
    String active = createToken("active", "admin");
    String status = runCommand(SECRET, "status --json").output();
    for (int index = 0; index < 3; index++) {
      cluster.killNode(index);
    }
    cluster.restartNode(0);

    assertRefused(runCommand(active, "stat a"), "token \"active\" has no read right");
    String listing = runCommand(SECRET, "token list").assertExitCode(0).output();
    assertThat(listing)
        .containsPattern("active +active +admin")
        .containsPattern("withdrawn +revoked");
    assertRefused(runCommand(withdrawn, "token list"), "the token was revoked");

    cluster.killNode(0);
    issuedTokens.add(SECRET);
    assertThat(status + listing).doesNotContain(issuedTokens);
    try (Stream<Path> files = Files.walk(directory.resolve("cluster"))) {
      // Tokens reach the disk through the metadata store; the preallocated log is too large to
      // scan.
      for (Path file :
          files
              .filter(path -> path.toFile().isFile() && path.toFile().length() < 8 << 20)
              .toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .as("%s", file)
            .doesNotContain(issuedTokens);
      }
    }
  }

  private String createToken(String name, String... grants) throws IOException {
    String command = "token create " + name + " --allow " + String.join(" --allow ", grants);
    issuedTokens.add(runCommand(SECRET, command).assertExitCode(0).output().strip());
    return issuedTokens.getLast();
  }

  private CommandResult runCommand(String credential, String command) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of("--servers=" + cluster.getAddress(0), "--tls-ca=" + caFile));
    if (!credential.isEmpty()) {
      arguments.add("--token-file=" + Files.writeString(directory.resolve("token"), credential));
    }
    return CommandResult.runCommand(arguments.toArray(String[]::new));
  }

  private ClientBuilder createBuilder(String token) {
    return TandemClient.builder()
        .servers(cluster.getAddress(0))
        .pinGateway(true)
        .silenceTimeout(Duration.ofSeconds(30))
        .tls(caFile)
        .token(token);
  }

  private RawConnection connectRaw(Hello hello) throws IOException {
    return new RawConnection(cluster.getAddress(0), new TlsFiles(caFile, null, null), hello);
  }

  private static RecordIterator follow(TandemClient client, String stream) {
    return client.createIterator(stream, FollowOptions.from(Position.offset(0)));
  }

  private static void assertRefused(CommandResult result, String expectedText) {
    assertThat(result.assertExitCode(1).error()).contains(expectedText);
  }

  private static void assertFails(ThrowingCallable operation, ErrorCode expectedCode) {
    assertThatThrownBy(operation)
        .satisfies(
            error -> assertThat(TandemException.unwrap(error).getCode()).isEqualTo(expectedCode));
  }
}
