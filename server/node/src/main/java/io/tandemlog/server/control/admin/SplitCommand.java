package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.StatusEvaluator;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;

/** The {@code split} command. It has no state, and the caller repeats it until it is done. */
final class SplitCommand {
  static final String NAME = "split";

  private SplitCommand() {}

  static int parsePartitionId(JsonObject arguments) {
    int partitionId = arguments.getInt("partition", -1, 0, PartitionMap.MAX_ID_LIMIT - 1);
    if (partitionId < 0) {
      throw CommandException.ofInvalid("\"partition\" is missing");
    }
    return partitionId;
  }

  static StatusEvaluator.Action advanceSplit(
      ClusterStatus status, int partitionId, ControllerService controller) {
    ClusterMetadata metadata = status.getMetadata();
    PartitionSplit split = metadata.partitions().getSplits().findSplit(partitionId);
    if (split != null) {
      boolean isPending = status.listPendingSplits().contains(split);
      return StatusEvaluator.Action.ofResult(
          new JsonObject()
              .put("partition", partitionId)
              .put("children", split.listChildIds())
              .put("done", !isPending)
              .put("waits_for", isPending ? status.describeSplitObstacle(split) : null));
    } else if (!status.isMetadataCurrent()) {
      throw CommandException.ofUnavailable("this node is fetching newer metadata");
    }
    String error =
        metadata.partitions().containsId(partitionId)
            ? metadata.findSplitError(partitionId)
            : "the cluster has no partition " + partitionId;
    if (error != null) {
      throw CommandException.ofInvalid(error);
    } else if (status.getLeader(MessageTargets.CONTROLLER_GROUP) == ClusterView.NO_NODE) {
      throw CommandException.ofUnavailable("the controller has no leader");
    }
    return _ -> {
      controller.requestSplit(partitionId);
      throw CommandException.ofUnavailable("the controller has not recorded the split yet");
    };
  }
}
