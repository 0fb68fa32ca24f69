package io.tandemlog.http;

import io.tandemlog.http.bridge.Quota;
import io.tandemlog.http.metrics.NodeSampler;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.server.node.runtime.DescriptorBudget;
import io.tandemlog.server.node.runtime.Server;
import java.util.List;
import java.util.function.Predicate;

/** What the connections of all HTTP threads share. */
record HttpServices(
    Server server,
    HttpSettings settings,
    NodeSampler sampler,
    RunningCommits runningCommits,
    SeenTimestamp seenTimestamp,
    PauseDetector pauses,
    Quota connections,
    TokenShares requests,
    TokenShares viewers,
    StalledBuffers viewerOutputs,
    StalledBuffers tunnelInputs,
    Quota clients,
    TokenShares startedReads,
    Quota sharedClients,
    Quota queryClients,
    Quota requestBytes,
    TokenShares commitShares,
    Quota largeRecordBytes,
    Quota follows) {
  /** The estimated heap of an HTTP follow, beside what the gateway counts for it. */
  private static final int FOLLOW_HEAP_BYTES = 512;

  /** The heap of an idle viewer or shared client, in this server and in the gateway. */
  private static final int CLIENT_HEAP_BYTES = 16 << 10;

  /** The connections that requests and viewers cannot take, so that probes and scrapes get one. */
  private static final int PROBE_CONNECTION_COUNT = 16;

  static HttpServices create(Server server, HttpSettings settings) {
    MemoryPool pool = server.getNode().getMemoryPool();
    DescriptorBudget descriptors = DescriptorBudget.ofProcess();
    long connectionLimit =
        Math.min(
            descriptors.getShare(),
            (long) descriptors.limitConnectionCount("HTTP", (int) settings.getMaxConnectionCount())
                + settings.maxViewerCount());
    // Where descriptors are short, an eighth of them remains for requests.
    long viewerLimit =
        Math.min(
            settings.maxViewerCount(),
            connectionLimit - Math.min(connectionLimit / 8, settings.getMaxConnectionCount()));
    Predicate<String> isToken = credential -> isToken(server, credential);
    return new HttpServices(
        server,
        settings,
        new NodeSampler(server),
        new RunningCommits(),
        new SeenTimestamp(server),
        new PauseDetector(),
        new Quota("connections", connectionLimit),
        new TokenShares(
            new Quota("requests", settings.getMaxConnectionCount() - PROBE_CONNECTION_COUNT),
            isToken),
        new TokenShares(new Quota("viewers", viewerLimit, pool, CLIENT_HEAP_BYTES), isToken),
        new StalledBuffers(new Quota("viewer_output_bytes", settings.getViewerBufferBudgetBytes())),
        new StalledBuffers(new Quota("tunnel_input_bytes", settings.getViewerBufferBudgetBytes())),
        new Quota("clients", settings.maxClientCount()),
        new TokenShares(new Quota("reads", settings.maxClientCount()), isToken),
        new Quota(
            "shared_clients",
            settings.getMaxConnectionCount() + settings.maxClientCount(),
            pool,
            CLIENT_HEAP_BYTES),
        new Quota("query_clients", settings.maxClientCount()),
        new Quota("request_bytes", settings.getRequestBudgetBytes(), pool, 1),
        new TokenShares(
            new Quota("commit_bytes", settings.getRequestBudgetBytes(), pool, 2), isToken),
        new Quota("large_record_bytes", settings.getLargeRecordBudgetBytes()),
        new Quota("follows", settings.getMaxFollowCount(), pool, FOLLOW_HEAP_BYTES));
  }

  /** An operator's own token need not have the prefix. */
  private static boolean isToken(Server server, String credential) {
    if (credential.isEmpty() || credential.startsWith(Tokens.PREFIX)) {
      return !credential.isEmpty();
    }
    Access access =
        server
            .getNode()
            .getAuthenticator()
            .authenticate(credential, /* hasNodeCertificate= */ false);
    return access != null && access.isToken();
  }

  /** Counts an accepted connection. Viewers leave the limit on other connections untouched. */
  boolean tryAcquireConnection() {
    return connections.tryAcquireWithin(
        1, settings.getMaxConnectionCount() + viewers.quota.getUsedAmount());
  }

  /**
   * Where descriptors are short, the limits on requests and viewers together exceed the
   * connections.
   */
  void checkProbeReserve() {
    long busyCount = requests.quota.getUsedAmount() + viewers.quota.getUsedAmount();
    if (busyCount
        > connections.getLimit() - Math.min(PROBE_CONNECTION_COUNT, connections.getLimit() / 16)) {
      throw new HttpError(connections.createError());
    }
  }

  List<Quota> listQuotas() {
    return List.of(
        connections,
        requests.quota,
        viewers.quota,
        viewerOutputs.quota,
        tunnelInputs.quota,
        clients,
        sharedClients,
        queryClients,
        requestBytes,
        commitShares.quota,
        largeRecordBytes,
        follows);
  }
}
