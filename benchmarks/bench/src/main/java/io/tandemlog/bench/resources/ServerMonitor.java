package io.tandemlog.bench.resources;

import java.io.File;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Samples the server processes of this machine. Totals stay right across a restart if {@link
 * #recordFinalTotals} precedes each kill. Thread-safe.
 */
public final class ServerMonitor {
  private static final int BUSY_INTERVAL_SAMPLES = 3;

  private static final class ProcessTotals {
    final ArrayDeque<Double> recentCpuSeconds = new ArrayDeque<>(List.of(0.0));
    long diskBytes;
  }

  private final Supplier<List<ServerProcess>> serverSource;
  private final NetworkCounter network = new NetworkCounter();
  private final Map<Long, ProcessTotals> totalsByPid = new HashMap<>();
  private final Map<Long, ResourceLog.Session> sessionsByInode = new HashMap<>();
  private final List<ResourceLog.Sample> samples = new ArrayList<>();

  public ServerMonitor(Supplier<List<ServerProcess>> serverSource) {
    this.serverSource = serverSource;
  }

  public synchronized void takeSample() throws IOException {
    List<ServerProcess> servers = serverSource.get();
    // The totals are read first and without delay, so that they belong to this time.
    long epochMillis = System.currentTimeMillis();
    MachineTotals machine = MachineTotals.readTotals();
    servers.forEach(server -> updateTotals(server.pid()));
    List<ResourceLog.ProcessUsage> processes = new ArrayList<>();
    Map<ServerProcess, Set<Long>> inodesByServer = new HashMap<>();
    for (ServerProcess server : servers) {
      try {
        long rssBytes = ProcessFiles.readRssBytes(server.pid());
        ProcessFiles.Descriptors descriptors = ProcessFiles.readDescriptors(server.pid());
        processes.add(
            new ResourceLog.ProcessUsage(
                server.getName(), rssBytes, descriptors.count(), measureDataBytes(server)));
        inodesByServer.put(server, descriptors.socketInodes());
      } catch (IOException e) {
        // The process has ended since it was listed.
      }
    }
    Set<Long> allInodes = new HashSet<>();
    inodesByServer.values().forEach(allInodes::addAll);
    long networkBytes = network.readTotalBytes(allInodes);
    List<TcpSocket> table = TcpSocket.readTable();
    // The kernel completes a dial to a paused or isolated node, but no session results from it.
    inodesByServer.forEach(
        (server, inodes) ->
            TcpSocket.selectDialedToOthers(table, inodes).stream()
                .filter(socket -> network.isAnswered(socket.inode()))
                .forEach(socket -> recordSession(server, socket, epochMillis)));
    samples.add(
        new ResourceLog.Sample(
            epochMillis,
            totalsByPid.values().stream()
                .mapToDouble(each -> each.recentCpuSeconds.getLast())
                .sum(),
            totalsByPid.values().stream().mapToLong(each -> each.diskBytes).sum(),
            networkBytes,
            processes,
            machine));
  }

  /** Call this just before a kill: what a process has used cannot be read after its death. */
  public synchronized void recordFinalTotals() throws IOException {
    takeSample();
    serverSource.get().forEach(server -> updateTotals(server.pid()));
  }

  private void updateTotals(long pid) {
    ProcessTotals totals = totalsByPid.computeIfAbsent(pid, _ -> new ProcessTotals());
    try {
      totals.recentCpuSeconds.addLast(ProcessFiles.readCpuSeconds(pid));
    } catch (IOException e) {
      return; // The process has ended, and its last totals stay.
    }
    if (totals.recentCpuSeconds.size() > BUSY_INTERVAL_SAMPLES) {
      totals.recentCpuSeconds.removeFirst();
    }
    totals.diskBytes = Math.max(totals.diskBytes, ProcessFiles.readDiskBytes(pid));
  }

  private void recordSession(ServerProcess server, TcpSocket socket, long epochMillis) {
    String nodePair =
        Stream.of(
                socket.localHost() + ":" + server.advertisedPort(),
                socket.remoteHost() + ":" + socket.remotePort())
            .sorted()
            .collect(Collectors.joining("-"));
    sessionsByInode.merge(
        socket.inode(),
        new ResourceLog.Session(nodePair, epochMillis, epochMillis),
        (earlier, _) -> new ResourceLog.Session(nodePair, earlier.firstMillis(), epochMillis));
  }

  private static long measureDataBytes(ServerProcess server) {
    return server.dataDirectory() == null ? 0 : measureBytes(server.dataDirectory().toFile());
  }

  // Unlike Files.walk, this does not fail when the node deletes a file meanwhile.
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ServerMonitor::measureBytes).sum();
  }

  /** Returns the CPU time that the process used between its last few samples. */
  public synchronized double getRecentCpuSeconds(long pid) {
    ProcessTotals totals = totalsByPid.get(pid);
    return totals == null
        ? 0
        : totals.recentCpuSeconds.getLast() - totals.recentCpuSeconds.getFirst();
  }

  public synchronized ResourceLog getLog() {
    return new ResourceLog(
        network.hasSocketBytes(), List.copyOf(samples), List.copyOf(sessionsByInode.values()));
  }
}
