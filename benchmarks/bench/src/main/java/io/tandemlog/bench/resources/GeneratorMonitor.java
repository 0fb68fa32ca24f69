package io.tandemlog.bench.resources;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** Samples this process: its CPU time, and how many connections its clients hold. Thread-safe. */
public final class GeneratorMonitor {
  private final long pid = ProcessHandle.current().pid();
  private final IntSupplier clientCountSource;
  private final IntPredicate isIgnoredLocalPort;
  private final List<ResourceLog.Sample> samples = new ArrayList<>();
  private Set<Long> previousInodes = Set.of();
  private int previousClientCount;
  private int connectionsPerClientMax;

  /** {@code isIgnoredLocalPort} selects the connections of this process that are not a client's. */
  public GeneratorMonitor(IntSupplier clientCountSource, IntPredicate isIgnoredLocalPort) {
    this.clientCountSource = clientCountSource;
    this.isIgnoredLocalPort = isIgnoredLocalPort;
  }

  public synchronized void takeSample() throws IOException {
    long epochMillis = System.currentTimeMillis();
    double cpuSeconds = ProcessFiles.readCpuSeconds(pid);
    ProcessFiles.Descriptors descriptors = ProcessFiles.readDescriptors(pid);
    samples.add(
        new ResourceLog.Sample(
            epochMillis,
            cpuSeconds,
            0,
            0,
            List.of(
                new ResourceLog.ProcessUsage(
                    "load", ProcessFiles.readRssBytes(pid), descriptors.count(), 0)),
            MachineTotals.ZERO));
    int clientCount = clientCountSource.getAsInt();
    Set<Long> inodes =
        TcpSocket.selectDialed(TcpSocket.readTable(), descriptors.socketInodes()).stream()
            .filter(socket -> !isIgnoredLocalPort.test(socket.localPort()))
            .map(TcpSocket::inode)
            .collect(Collectors.toSet());
    // The table is not read atomically, so one sample can show both sockets of a reconnect.
    int lastingCount = (int) inodes.stream().filter(previousInodes::contains).count();
    int divisor = Math.max(1, Math.max(clientCount, previousClientCount));
    connectionsPerClientMax =
        Math.max(connectionsPerClientMax, Math.ceilDiv(lastingCount, divisor));
    previousInodes = inodes;
    previousClientCount = clientCount;
  }

  /** Returns the highest number of connections divided by the number of clients, rounded up. */
  public synchronized int getConnectionsPerClientMax() {
    return connectionsPerClientMax;
  }

  public synchronized ResourceLog getLog() {
    return new ResourceLog(true, List.copyOf(samples), List.of());
  }
}
