package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.bootstrap.PeerAdmission;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import java.util.List;
import java.util.Map;

/** Finds the member that a command names by its id or its advertised address. */
public record NodeResolver(MetadataService metadata, PeerAdmission admission, ProbeService probes) {
  /** Also finds a node that an earlier {@code recover} has retired. */
  int resolveLostNode(String name) {
    List<NodeRecord> records =
        metadata.getMetadata().nodes().values().stream()
            .filter(node -> admission.getAddress(node).equals(name))
            .toList();
    return !records.isEmpty()
            && records.stream()
                .allMatch(node -> node.state().isDiskLost() || probes.isUp(node.id()))
        ? records.getFirst().id()
        : resolveNode(name);
  }

  /** A member that is down keeps its last address, so the one that runs there comes first. */
  int resolveNode(String name) {
    ClusterMetadata current = metadata.getMetadata();
    List<Integer> nodeIds =
        current.nodes().values().stream()
            .filter(node -> !node.state().isDiskLost() && admission.getAddress(node).equals(name))
            .map(NodeRecord::id)
            .toList();
    if (nodeIds.stream().anyMatch(probes::isUp)) {
      nodeIds = nodeIds.stream().filter(probes::isUp).toList();
    }
    if (nodeIds.size() > 1) {
      throw CommandException.ofInvalid(
          "\"node\" is %s, which is the last address of %s; give an id"
              .formatted(name, ProblemList.formatIds("node", nodeIds)));
    } else if (nodeIds.size() == 1) {
      return nodeIds.getFirst();
    }
    for (Map.Entry<Integer, String> lost : current.lostAddresses().entrySet()) {
      if (lost.getValue().equals(name)) {
        return lost.getKey();
      }
    }
    int nodeId = name.matches("[0-9]{1,9}") ? Integer.parseInt(name) : 0;
    if (nodeId == 0 || nodeId >= current.nextNodeId()) {
      throw CommandException.ofInvalid(
          "\"node\" is " + name + ", which is not the id or address of a member");
    }
    return nodeId;
  }
}
