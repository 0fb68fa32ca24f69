package io.tandemlog.simulator.runtime;

import io.netty.buffer.ByteBuf;
import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** TCP between simulated hosts. An address is {@code HOST:PORT}, with the host's name. */
public final class SimulatedNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = 2 * Scheduler.SECOND;
  private static final long SYN_RETRY_NANOS = Scheduler.SECOND;
  static final long RETRANSMISSION_NANOS = 200 * Scheduler.MILLISECOND;

  final Scheduler scheduler;
  private final MemoryObjectStore objectStore = new MemoryObjectStore(1);
  private final MemoryObjectStore archive = new MemoryObjectStore(2);
  long transferDelayNanos;
  final NetworkSettings settings;
  private final Map<String, SimulatedHost> hosts = new HashMap<>();
  private final Map<String, Listener> listeners = new HashMap<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
  private final Set<SimulatedConnection> blockedConnections = new LinkedHashSet<>();
  private final List<BitSet> cutDestinations = new ArrayList<>();
  private final List<Long> extraDelayNanos = new ArrayList<>();
  private final Set<ConnectAttempt> pendingAttempts = new LinkedHashSet<>();
  private final Map<List<SimulatedHost>, Integer> maxSegmentBytesByLink = new HashMap<>();
  private final Map<SimulatedHost, Long> bytesPerSecondByHost = new HashMap<>();
  private final Map<SimulatedHost, SharedLink> uplinksByHost = new HashMap<>();
  private final Map<SimulatedHost, SharedLink> downlinksByHost = new HashMap<>();
  private FrameObserver frameObserver = (_, _, _, _) -> {};
  BiConsumer<SimulatedHost, SimulatedHost> writeObserver = (_, _) -> {};
  private int nextEphemeralPort = 32768;
  private int pendingCorruptionCount;
  private int corruptedFrameCount;

  public SimulatedNetwork(Scheduler scheduler) {
    this(scheduler, NetworkSettings.createDefault());
  }

  public SimulatedNetwork(Scheduler scheduler, NetworkSettings settings) {
    this.scheduler = scheduler;
    this.settings = settings;
  }

  /** Returns the store that every host reaches, whatever links are cut. */
  public MemoryObjectStore getObjectStore() {
    return objectStore;
  }

  /** Returns the store for the nodes' {@code archive-url}. */
  public MemoryObjectStore getArchive() {
    return archive;
  }

  /** Delays each request of a node to an object store that starts from now on. */
  public void setTransferDelayNanos(long transferDelayNanos) {
    this.transferDelayNanos = transferDelayNanos;
  }

  public SimulatedHost addHost(String name) {
    SimulatedHost host = new SimulatedHost(this, hosts.size(), name);
    if (hosts.putIfAbsent(name, host) != null) {
      throw new IllegalArgumentException("host name " + name + " is in use");
    }
    cutDestinations.add(new BitSet());
    extraDelayNanos.add(0L);
    return host;
  }

  /** Silently drops every packet from {@code source} to {@code destination}, until healed. */
  public void cutOneWay(SimulatedHost source, SimulatedHost destination) {
    cutDestinations.get(source.index).set(destination.index);
  }

  public void cutLink(SimulatedHost first, SimulatedHost second) {
    cutOneWay(first, second);
    cutOneWay(second, first);
  }

  /** Cuts every link between two disjoint sets of hosts. */
  public void partition(Collection<SimulatedHost> side, Collection<SimulatedHost> otherSide) {
    side.forEach(first -> otherSide.forEach(second -> cutLink(first, second)));
  }

  /** Restores every link. Connections that are still open retransmit what was dropped. */
  public void heal() {
    bytesPerSecondByHost.clear();
    uplinksByHost.clear();
    downlinksByHost.clear();
    maxSegmentBytesByLink.clear();
    cutDestinations.forEach(BitSet::clear);
    resumeConnections();
  }

  /** Adds {@code delayNanos} to every packet that {@code host} sends or receives. */
  public void setExtraDelay(SimulatedHost host, long delayNanos) {
    extraDelayNanos.set(host.index, delayNanos);
  }

  /** Returns the output that a real process on {@code host} would still hold in its buffers. */
  public long getUnsentBytes(SimulatedHost host) {
    return openConnections.stream()
        .filter(connection -> connection.getHost() == host)
        .mapToLong(SimulatedConnection::getUnsentBytes)
        .sum();
  }

  /** Resets the connections between two hosts, and loses their data in flight. */
  public void resetConnections(SimulatedHost first, SimulatedHost second) {
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.isBetween(first, second)) {
        connection.reset();
      }
    }
  }

  /** Resets one random connection. Does nothing if there is none. */
  public void resetRandomConnection() {
    if (!openConnections.isEmpty()) {
      int index = scheduler.getRandom().nextInt(openConnections.size());
      List.copyOf(openConnections).get(index).reset();
    }
  }

  /** Passes the local and the remote host of each end of every connection that is open. */
  public void forEachConnectionEnd(BiConsumer<SimulatedHost, SimulatedHost> visitor) {
    for (SimulatedConnection connection : openConnections) {
      if (connection.isPeerOpen()) {
        visitor.accept(connection.getHost(), connection.getRemoteHost());
      }
    }
  }

  /** Returns the remote host of each connection of {@code host} that is open at both ends. */
  public List<SimulatedHost> getConnectedHosts(SimulatedHost host) {
    List<SimulatedHost> remoteHosts = new ArrayList<>();
    forEachConnectionEnd(
        (local, remote) -> {
          if (local.equals(host)) {
            remoteHosts.add(remote);
          }
        });
    return remoteHosts;
  }

  /** Gives the next frame of any open node-pair session a type that does not exist. */
  public void corruptNextSessionFrame() {
    pendingCorruptionCount++;
  }

  public int getCorruptedFrameCount() {
    return corruptedFrameCount;
  }

  /** Returns whether a session's frame that is arriving now is corrupted. */
  boolean takeCorruption() {
    if (pendingCorruptionCount == 0) {
      return false;
    }
    pendingCorruptionCount--;
    corruptedFrameCount++;
    return true;
  }

  public void setFrameObserver(FrameObserver frameObserver) {
    this.frameObserver = frameObserver;
  }

  /** {@code observer} gets the source and the destination of each write to a socket. */
  public void setWriteObserver(BiConsumer<SimulatedHost, SimulatedHost> observer) {
    writeObserver = observer;
  }

  FrameObserver getFrameObserver() {
    return frameObserver;
  }

  /** Drops larger segments from {@code source} until {@link #heal}, as a wrong MTU does. */
  public void limitSegmentBytes(SimulatedHost source, SimulatedHost destination, int maxBytes) {
    maxSegmentBytesByLink.put(List.of(source, destination), maxBytes);
  }

  /** Returns the number of sockets of {@code host} that are still connecting, to any host. */
  public long countPendingAttempts(SimulatedHost host) {
    return pendingAttempts.stream().filter(each -> each.loop.process.host.equals(host)).count();
  }

  /** Limits each direction of each connection of {@code host}, until {@link #heal}. */
  public void limitBandwidth(SimulatedHost host, long bytesPerSecond) {
    bytesPerSecondByHost.put(host, bytesPerSecond);
  }

  /** Like {@link #limitBandwidth}, but all connections of {@code host} share the limit. */
  public void limitSharedBandwidth(SimulatedHost host, long bytesPerSecond) {
    uplinksByHost.put(host, new SharedLink(bytesPerSecond));
    downlinksByHost.put(host, new SharedLink(bytesPerSecond));
  }

  /**
   * Returns when a segment has been transmitted whose connection is free from {@code startNanos}.
   */
  long transmitSegment(
      SimulatedHost source, SimulatedHost destination, int bytes, long startNanos) {
    long bytesPerSecond =
        Math.min(
            bytesPerSecondByHost.getOrDefault(source, settings.bytesPerSecond()),
            bytesPerSecondByHost.getOrDefault(destination, settings.bytesPerSecond()));
    long endNanos = startNanos + bytes * Scheduler.SECOND / bytesPerSecond;
    SharedLink uplink = uplinksByHost.get(source);
    SharedLink downlink = downlinksByHost.get(destination);
    endNanos = uplink == null ? endNanos : Math.max(endNanos, uplink.enqueueSegment(bytes));
    return downlink == null ? endNanos : Math.max(endNanos, downlink.enqueueSegment(bytes));
  }

  /** One direction of a host's limited link, which sends segments in the order of their arrival. */
  private final class SharedLink {
    private final long bytesPerSecond;
    private long freeNanos;

    SharedLink(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }

    long enqueueSegment(int bytes) {
      freeNanos =
          Math.max(freeNanos, scheduler.getNanos()) + bytes * Scheduler.SECOND / bytesPerSecond;
      return freeNanos;
    }
  }

  boolean isSegmentDropped(SimulatedHost source, SimulatedHost destination, int bytes) {
    return !maxSegmentBytesByLink.isEmpty()
        && bytes > maxSegmentBytesByLink.getOrDefault(List.of(source, destination), bytes);
  }

  boolean canDeliver(SimulatedHost source, SimulatedHost destination) {
    return destination.isPoweredOn && !cutDestinations.get(source.index).get(destination.index);
  }

  long drawDelay(SimulatedHost source, SimulatedHost destination) {
    return settings.delayNanos() / 2
        + scheduler.drawDelay(settings.delayNanos() / 2)
        + extraDelayNanos.get(source.index)
        + extraDelayNanos.get(destination.index);
  }

  void addListener(
      String address, SimulatedProcess process, Function<NodeLoop, ConnectionHandler> acceptor) {
    if (listeners.putIfAbsent(address, new Listener(process, acceptor)) != null) {
      throw new IllegalStateException("address " + address + " is in use");
    }
  }

  void removeProcess(SimulatedProcess process, boolean isClosingSockets) {
    listeners.values().removeIf(listener -> listener.process == process);
    pendingAttempts.removeIf(attempt -> attempt.loop.process == process);
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.loop.process == process) {
        connection.abandon(isClosingSockets);
      }
    }
  }

  void removeConnection(SimulatedConnection connection) {
    openConnections.remove(connection);
  }

  /** Registers a connection whose packets are being dropped, to be resumed when a link returns. */
  void addBlockedConnection(SimulatedConnection connection) {
    blockedConnections.add(connection);
  }

  void resumeConnections() {
    for (SimulatedConnection connection : blockedConnections) {
      scheduler.schedule(
          scheduler.getRandom().nextLong(RETRANSMISSION_NANOS), connection::retransmit);
    }
    blockedConnections.clear();
  }

  void connect(SimulatedLoop loop, String address, ConnectionHandler handler) {
    SimulatedHost remoteHost = hosts.get(address.substring(0, Math.max(0, address.indexOf(':'))));
    if (remoteHost == null) {
      loop.execute(() -> handler.onClosed("unknown host in address " + address));
    } else {
      ConnectAttempt attempt = new ConnectAttempt(loop, remoteHost, address, handler);
      pendingAttempts.add(attempt);
      handler.onConnecting(() -> failAttempt(attempt, "the attempt was cancelled"));
      sendSyn(attempt, CONNECT_TIMEOUT_NANOS);
    }
  }

  private void sendSyn(ConnectAttempt attempt, long remainingNanos) {
    SimulatedHost host = attempt.loop.process.host;
    scheduler.schedule(
        drawDelay(host, attempt.remoteHost) + drawDelay(attempt.remoteHost, host),
        () -> {
          if (!pendingAttempts.contains(attempt)) {
            return;
          }
          if (canDeliver(host, attempt.remoteHost) && canDeliver(attempt.remoteHost, host)) {
            accept(attempt);
          } else if (remainingNanos > SYN_RETRY_NANOS) {
            scheduler.schedule(
                SYN_RETRY_NANOS, () -> sendSyn(attempt, remainingNanos - SYN_RETRY_NANOS));
          } else {
            attempt.loop.schedule(remainingNanos, () -> failAttempt(attempt, "connect timed out"));
          }
        });
  }

  private void failAttempt(ConnectAttempt attempt, String reason) {
    if (pendingAttempts.remove(attempt)) {
      attempt.loop.execute(() -> attempt.handler.onClosed(reason));
    }
  }

  private void accept(ConnectAttempt attempt) {
    Listener listener = listeners.get(attempt.address);
    if (listener == null) {
      failAttempt(attempt, "connection refused");
      return;
    }
    pendingAttempts.remove(attempt);
    SimulatedLoop serverLoop = listener.process.pickLoop();
    String clientAddress = attempt.loop.process.host.getName() + ":" + nextEphemeralPort++;
    SimulatedConnection client = new SimulatedConnection(attempt.loop, attempt.address);
    SimulatedConnection server = new SimulatedConnection(serverLoop, clientAddress);
    openConnections.add(client);
    openConnections.add(server);
    client.open(server, () -> attempt.handler);
    server.open(client, () -> listener.acceptor.apply(serverLoop));
  }

  /** Sees each frame just before its handler does. */
  public interface FrameObserver {
    /** Must not change the indexes of {@code body}. */
    void onFrame(SimulatedHost source, SimulatedHost destination, int frameType, ByteBuf body);

    default void onMalformedFrame(
        SimulatedHost source, SimulatedHost destination, String description) {}
  }

  private record Listener(
      SimulatedProcess process, Function<NodeLoop, ConnectionHandler> acceptor) {}

  private record ConnectAttempt(
      SimulatedLoop loop, SimulatedHost remoteHost, String address, ConnectionHandler handler) {}
}
