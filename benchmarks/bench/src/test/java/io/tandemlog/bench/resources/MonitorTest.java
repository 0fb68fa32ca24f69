package io.tandemlog.bench.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitorTest {
  private static final int SENT_BYTES = 10_000;

  @Test
  void readsSocketsOfThisProcess() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        Socket first = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket accepted = listener.accept();
        Socket _ = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      ServerMonitor servers = new ServerMonitor(new ServerFinder(List.of(listener.getLocalPort())));
      GeneratorMonitor generator = new GeneratorMonitor(() -> 1, _ -> false);
      servers.takeSample();
      generator.takeSample();
      first.getOutputStream().write(new byte[SENT_BYTES]);
      accepted.getInputStream().readNBytes(SENT_BYTES);
      // The answer carries the TCP acknowledgement, which makes the bytes count.
      accepted.getOutputStream().write(1);
      assertThat(first.getInputStream().read()).isEqualTo(1);
      servers.takeSample();
      generator.takeSample();

      List<ResourceLog.Sample> samples = servers.getLog().samples();
      assertThat(samples.get(1).networkBytes() - samples.get(0).networkBytes())
          .isGreaterThanOrEqualTo(SENT_BYTES);
      assertThat(samples.get(1).cpuSeconds()).isPositive();
      assertThat(samples.get(1).processes()).singleElement().matches(usage -> usage.rssBytes() > 0);
      // The accepted connection ends in this process, and the other one has had no answer.
      assertThat(servers.getLog().sessions()).hasSize(servers.getLog().hasSocketBytes() ? 0 : 1);
      assertThat(generator.getConnectionsPerClientMax()).isEqualTo(2);
    }
  }

  @Test
  void countsAnsweredConnectionsToAnotherProcess() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      String address = "/dev/tcp/127.0.0.1/" + listener.getLocalPort();
      String script = "exec 3<>$0 4<>$0; read -r <&3; echo >&3; read -r <&3";
      Process dialer = new ProcessBuilder("bash", "-c", script, address).start();
      try (Socket accepted = listener.accept()) {
        accepted.getOutputStream().write('\n');
        assertThat(accepted.getInputStream().read()).isEqualTo('\n');
        ServerMonitor monitor =
            new ServerMonitor(() -> List.of(new ServerProcess(dialer.pid(), 1, null)));
        monitor.takeSample();
        monitor.takeSample();
        assertThat(monitor.getLog().sessions()).hasSize(monitor.getLog().hasSocketBytes() ? 1 : 2);
      } finally {
        dialer.destroy();
      }
    }
  }

  @Test
  void keepsTotalsOfEndedProcesses() throws IOException {
    List<ServerProcess> processes =
        new ArrayList<>(List.of(new ServerProcess(ProcessHandle.current().pid(), 1, null)));
    ServerMonitor monitor = new ServerMonitor(() -> processes);
    monitor.takeSample();
    processes.clear();
    monitor.takeSample();
    List<ResourceLog.Sample> samples = monitor.getLog().samples();
    assertThat(samples.get(1).cpuSeconds()).isPositive().isEqualTo(samples.get(0).cpuSeconds());
    assertThat(samples.get(1).processes()).isEmpty();
  }
}
