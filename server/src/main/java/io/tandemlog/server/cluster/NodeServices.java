package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.NodeDescription;
import io.tandemlog.server.core.Counters;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.storage.NodeStorage;
import java.util.List;

/**
 * What a node has before it belongs to a cluster.
 *
 * @param counters one element for each loop
 * @param credential what this node presents to other nodes
 */
public record NodeServices(
    List<? extends NodeLoop> loops,
    List<Counters> counters,
    NodeStorage storage,
    NodeDescription self,
    String credential) {

  NodeLoop getControlLoop() {
    return loops.getFirst();
  }
}
