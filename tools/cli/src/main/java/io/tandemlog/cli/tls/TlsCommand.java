package io.tandemlog.cli.tls;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tls} commands. */
@Command(
    name = "tls",
    description = "Create a cluster's certificates.",
    subcommands = TlsCommand.CreateCommand.class)
public final class TlsCommand {
  private TlsCommand() {}

  @Command(
      name = "create",
      description = {
        "Create or renew the key and the certificate of each node, and the CA unless DIR has one.",
        "Prints the server options of each node."
      },
      footer = "%nExample:%n  tandem tls create --dir certificates node-1,10.0.0.1 node-2,10.0.0.2")
  static final class CreateCommand implements Callable<Integer> {
    private static final Duration MAX_VALIDITY = Duration.ofDays(3650);

    private final Console console;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        required = true,
        description = "Gets ca.pem, ca-key.pem, and HOST.pem and HOST-key.pem for each node.")
    private Path directory = Path.of("");

    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "The validity of the nodes' certificates. Default: 365d.")
    private Duration validity = CertificateAuthority.DEFAULT_VALIDITY;

    @Parameters(
        paramLabel = "HOST[,HOST...]",
        arity = "1..*",
        description = "For each node, the names and IP addresses at which it is reached.")
    private List<String> nodes = List.of();

    CreateCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() throws IOException {
      if (validity.compareTo(MAX_VALIDITY) > 0) {
        throw new BadInputException("--valid-for exceeds " + MAX_VALIDITY.toDays() + " days");
      }
      List<List<String>> hostsByNode =
          nodes.stream().map(node -> BadInputException.checkInput(() -> parseHosts(node))).toList();
      CertificateAuthority authority = new CertificateAuthority(directory);
      for (List<String> hosts : hostsByNode) {
        TlsFiles files = authority.issueCertificate(hosts, validity);
        console.printResult(
            "--tls-ca %s --tls-cert %s --tls-key %s"
                .formatted(files.caFile(), files.certificateFile(), files.keyFile()));
      }
      return ExitCode.OK;
    }

    private static List<String> parseHosts(String text) {
      List<String> hosts = List.of(text.split(",", -1));
      hosts.forEach(CertificateAuthority::checkHost);
      return hosts;
    }
  }
}
