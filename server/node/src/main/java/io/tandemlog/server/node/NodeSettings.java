package io.tandemlog.server.node;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.maintenance.ScrubSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.session.SessionSettings;
import java.util.List;

/**
 * The settings of a node's state machines, which are the same in production and in simulation.
 *
 * @param advertisedAddress the HOST:PORT at which clients and peers reach this node
 * @param joinAddresses addresses of other nodes, through which this node finds its cluster
 * @param cluster the only cluster that this node may belong to, or {@link ClusterIdentity#NONE}
 * @param zone the failure domain, or empty
 * @param memoryPoolBytes the bound on the sum of all budgets in the heap
 */
public record NodeSettings(
    String advertisedAddress,
    List<String> joinAddresses,
    ClusterIdentity cluster,
    String zone,
    Authenticator authenticator,
    SessionSettings sessions,
    DataSettings data,
    ReplicationSettings replication,
    ControlSettings control,
    ScrubSettings scrub,
    long memoryPoolBytes) {

  /** Returns settings without credentials for a node whose maximum heap is {@code heapBytes}. */
  public static NodeSettings createDefault(
      String advertisedAddress,
      List<String> joinAddresses,
      ClusterIdentity cluster,
      long heapBytes) {
    return new NodeSettings(
        advertisedAddress,
        joinAddresses,
        cluster,
        "",
        SharedSecret.NONE,
        SessionSettings.createDefault(),
        DataSettings.createDefault(heapBytes),
        ReplicationSettings.createDefault(heapBytes),
        ControlSettings.createDefault(),
        ScrubSettings.createDefault(),
        new MemoryPlan(heapBytes).getPoolBytes());
  }

  public NodeSettings withData(DataSettings newData) {
    return new NodeSettings(
        advertisedAddress,
        joinAddresses,
        cluster,
        zone,
        authenticator,
        sessions,
        newData,
        replication,
        control,
        scrub,
        memoryPoolBytes);
  }

  public NodeSettings withAuthenticator(Authenticator newAuthenticator) {
    return new NodeSettings(
        advertisedAddress,
        joinAddresses,
        cluster,
        zone,
        newAuthenticator,
        sessions,
        data,
        replication,
        control,
        scrub,
        memoryPoolBytes);
  }

  public NodeSettings withCluster(ClusterIdentity newCluster) {
    return new NodeSettings(
        advertisedAddress,
        joinAddresses,
        newCluster,
        zone,
        authenticator,
        sessions,
        data,
        replication,
        control,
        scrub,
        memoryPoolBytes);
  }
}
