package io.tandemlog.http;

import io.tandemlog.client.Compression;
import io.tandemlog.server.kernel.MemoryPlan;
import java.util.Set;

/**
 * The settings of a node's HTTP interface.
 *
 * @param listenAddress HOST:PORT; port 0 selects a free port
 * @param allowedHosts the names that a Host header may have, besides localhost and IP addresses
 * @param allowedOrigins the origins of other sites whose pages may call the API
 * @param maxClientCount bounds the running reads, the clients with a running query, and the shared
 *     clients that stay open without a running request: one for each credential and thread
 * @param maxViewerCount bounds the event streams and WebSockets
 * @param compression applies to the records of commits
 * @param memoryBytes the heap size from which the other limits derive
 */
public record HttpSettings(
    String listenAddress,
    Set<String> allowedHosts,
    Set<String> allowedOrigins,
    int threadCount,
    int maxClientCount,
    int maxViewerCount,
    Compression compression,
    long memoryBytes) {
  /** The distance of the default port from the node's port for clients and peers. */
  public static final int PORT_OFFSET = 1000;

  /** Holds the largest transaction in base64. A small heap lowers the limit. */
  static final int MAX_BODY_BYTES = 32 << 20;

  /** What a connection may hold of one document without a charge to any budget. */
  static final int UNCHARGED_BYTES = 64 << 10;

  public static HttpSettings createDefault(String listenAddress, long memoryBytes) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    return new HttpSettings(
        listenAddress,
        Set.of(),
        Set.of(),
        threadCount,
        Math.clamp(memoryBytes / (4 << 20), 16, 4096),
        Math.clamp(memoryBytes / (128 << 10), 256, 100_000),
        Compression.ZSTD,
        memoryBytes);
  }

  int getMaxBodyBytes() {
    return (int) Math.min(MAX_BODY_BYTES, memoryBytes / 12);
  }

  /** A commit takes about three times the size of its body from the heap. */
  long getRequestBudgetBytes() {
    return new MemoryPlan(memoryBytes).getHttpRequestBytes();
  }

  long getLargeRecordBudgetBytes() {
    return new MemoryPlan(memoryBytes).getHttpLargeRecordBytes();
  }

  long getViewerBufferBudgetBytes() {
    return new MemoryPlan(memoryBytes).getClientBufferBytes();
  }

  /** Returns the limit on the connections other than viewers. */
  long getMaxConnectionCount() {
    return Math.clamp(memoryBytes / (256 << 10), 256, 10_000);
  }

  int getMaxUnusedClientsPerThread() {
    return Math.ceilDiv(maxClientCount, threadCount);
  }

  long getMaxFollowCount() {
    return new MemoryPlan(memoryBytes).getHttpFollowCount();
  }
}
