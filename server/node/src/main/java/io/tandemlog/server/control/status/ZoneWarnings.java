package io.tandemlog.server.control.status;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MemberCount;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds where a cluster that uses zones would not survive the loss of one. */
public final class ZoneWarnings {
  private ZoneWarnings() {}

  /** Returns the {@code warnings} of {@code status}, each with its next step. */
  public static List<String> findWarnings(ClusterMetadata metadata) {
    List<NodeRecord> nodes =
        metadata.nodes().values().stream().filter(node -> !node.state().isDiskLost()).toList();
    if (nodes.stream().map(NodeRecord::getZone).distinct().count() < 2) {
      return List.of();
    }
    List<String> warnings = new ArrayList<>();
    List<Integer> idsWithoutZone =
        nodes.stream().filter(node -> node.getZone().isEmpty()).map(NodeRecord::id).toList();
    if (!idsWithoutZone.isEmpty()) {
      warnings.add(
          "no zone is set, although other nodes have one: %s; restart each with --zone"
              .formatted(ProblemList.formatIds("node", idsWithoutZone)));
    }
    List<Integer> partitionIds =
        metadata.listPartitionPlacements().stream()
            .filter(placement -> !survivesZoneLoss(metadata, placement))
            .map(Placement::groupId)
            .toList();
    if (!partitionIds.isEmpty()) {
      warnings.add(
          "the loss of one zone can leave no majority: %s; use at least 3 replicas, and 3 zones of similar size"
              .formatted(ProblemList.formatIds("partition", partitionIds)));
    }
    for (String zone : nodes.stream().map(NodeRecord::getZone).distinct().toList()) {
      MemberCount remaining =
          MemberCount.countMembers(
              metadata, id -> !requireNonNull(metadata.getNode(id)).getZone().equals(zone));
      if (!zone.isEmpty() && remaining.isMinority()) {
        warnings.add(
            "the loss of zone \"%s\" would leave %s nodes, which refuse writes; add nodes to other zones"
                .formatted(zone, remaining.formatRatio()));
      }
    }
    return warnings;
  }

  /** A node without a zone may be in any zone. */
  private static boolean survivesZoneLoss(ClusterMetadata metadata, Placement placement) {
    List<String> zones =
        placement
            .target()
            .intStream()
            .mapToObj(nodeId -> requireNonNull(metadata.getNode(nodeId)).getZone())
            .filter(zone -> !zone.isEmpty())
            .toList();
    int maxZoneCount =
        zones.stream().mapToInt(zone -> Collections.frequency(zones, zone)).max().orElse(0);
    return 2 * (zones.size() - maxZoneCount) > placement.target().size();
  }
}
