package io.tandemlog.bench.fault;

import io.tandemlog.bench.driver.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/**
 * A TCP proxy in front of each node, which can cut nodes from their peers, or delay what they send,
 * without root. Nodes advertise the proxy's addresses. Thread-safe.
 *
 * <p>A cut connection forwards nothing, not even its end, until the cut is healed. To a node that
 * looks like packet loss, except that its kernel still completes handshakes and sends a few MB.
 */
public final class FaultProxy implements AutoCloseable {
  /** The source of a connection that a client has dialed. No cut applies to it. */
  public static final int CLIENT = -2;

  private static final int BUFFER_BYTES = 128 << 10;
  private static final int ACCEPT_BACKLOG = 1024;
  private static final long CUT_POLL_MILLIS = 5;

  private final IntFunction<String> nodeAddresses;
  private final IntUnaryOperator nodeByLocalPort;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Socket> upstreamSockets = ConcurrentHashMap.newKeySet();
  private final Set<Integer> isolatedNodes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> delayNanosByNode = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  /**
   * Starts to listen on one free loopback port for each node.
   *
   * @param nodeAddresses the {@code HOST:PORT} that a node really listens on
   * @param nodeByLocalPort the node that dialed from a port, {@link #CLIENT}, or -1 if unknown
   */
  public FaultProxy(
      int nodeCount, IntFunction<String> nodeAddresses, IntUnaryOperator nodeByLocalPort)
      throws IOException {
    this.nodeAddresses = nodeAddresses;
    this.nodeByLocalPort = nodeByLocalPort;
    for (int node = 0; node < nodeCount; node++) {
      ServerSocket listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
      listeners.add(listener);
      int targetNode = node;
      Thread.startVirtualThread(() -> acceptConnections(listener, targetNode));
    }
  }

  public String getAddress(int node) {
    ServerSocket listener = listeners.get(node);
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** Returns whether the proxy has dialed a node from {@code port}. */
  public boolean isUpstreamPort(int port) {
    return upstreamSockets.stream().anyMatch(socket -> socket.getLocalPort() == port);
  }

  /** Cuts {@code node} from every other node, or heals that cut. */
  public void setIsolated(int node, boolean isIsolated) {
    if (isIsolated) {
      isolatedNodes.add(node);
    } else {
      isolatedNodes.remove(node);
    }
  }

  /** Adds {@code delay} to everything that {@code node} sends from now on. */
  public void setDelay(int node, Duration delay) {
    delayNanosByNode.put(node, delay.toNanos());
  }

  private void acceptConnections(ServerSocket listener, int targetNode) {
    try {
      while (true) {
        Link link = new Link(listener.accept(), targetNode);
        Thread.startVirtualThread(link::forwardUntilClosed);
      }
    } catch (IOException e) {
      // The proxy was closed.
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    for (Socket socket : upstreamSockets) {
      socket.close();
    }
  }

  private final class Link {
    private final Socket downstream;
    private final Socket upstream = new Socket();
    private final int targetNode;
    private final CompletableFuture<Integer> sourceNode;

    Link(Socket downstream, int targetNode) {
      this.downstream = downstream;
      this.targetNode = targetNode;
      // The lookup reads /proc, so only a link with a fault waits for it.
      int port = downstream.getPort();
      sourceNode = CompletableFuture.supplyAsync(() -> nodeByLocalPort.applyAsInt(port));
    }

    void forwardUntilClosed() {
      upstreamSockets.add(upstream);
      try (downstream;
          upstream) {
        awaitHealed();
        String address = nodeAddresses.apply(targetNode);
        upstream.connect(Addresses.parseAddress(address));
        upstream.setTcpNoDelay(true);
        downstream.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> copyBytes(upstream, downstream, () -> targetNode));
        copyBytes(downstream, upstream, sourceNode::join);
      } catch (IOException e) {
        // The node is down, which the dialer learns from the closed connection.
      } finally {
        upstreamSockets.remove(upstream);
      }
    }

    private void copyBytes(Socket source, Socket destination, IntSupplier sendingNode) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try (destination) {
        try (DelayLine output = new DelayLine(destination.getOutputStream())) {
          for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
            awaitHealed();
            long delayNanos =
                delayNanosByNode.isEmpty()
                    ? 0
                    : delayNanosByNode.getOrDefault(sendingNode.getAsInt(), 0L);
            output.write(buffer, length, delayNanos);
          }
        } finally {
          awaitHealed();
        }
      } catch (IOException e) {
        // One side has closed, and closing the destination passes that on.
      }
    }

    private void awaitHealed() {
      while (!isolatedNodes.isEmpty() && !isClosed && isCut()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CUT_POLL_MILLIS));
      }
    }

    private boolean isCut() {
      int source = sourceNode.join();
      return source != targetNode
          && source != CLIENT
          && (isolatedNodes.contains(targetNode) || isolatedNodes.contains(source));
    }
  }
}
