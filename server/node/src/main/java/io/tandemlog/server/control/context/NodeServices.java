package io.tandemlog.server.control.context;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import io.tandemlog.storage.NodeStorage;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a node has before it belongs to a cluster.
 *
 * @param counters one element for each loop
 * @param cluster the cluster that the node belongs to or may join, or {@link ClusterIdentity#NONE}
 * @param startId a random number, never 0, that tells this start of the node from all others
 * @param authenticator knows the tokens, and what this node presents to other nodes
 * @param cpuWaitShare the share of the demand for processors that has waited since the last call
 * @param httpPort 0 without HTTP
 * @param isWarmingUp whether the process still compiles the code of leaders and gateways
 */
public record NodeServices(
    List<? extends NodeLoop> loops,
    List<Counters> counters,
    NodeStorage storage,
    NodeDescription self,
    List<String> joinAddresses,
    ClusterIdentity cluster,
    long startId,
    TokenAuthenticator authenticator,
    Supplier<ScrubStatus> scrubStatus,
    Supplier<ErasureStatus> erasureStatus,
    LongSupplier freeFollowBytes,
    DoubleSupplier cpuWaitShare,
    IntSupplier httpPort,
    BooleanSupplier isWarmingUp) {

  public NodeLoop getControlLoop() {
    return loops.getFirst();
  }
}
