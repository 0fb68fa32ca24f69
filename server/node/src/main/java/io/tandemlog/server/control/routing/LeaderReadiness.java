package io.tandemlog.server.control.routing;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.metadata.NodeIds;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Which leaderships a node can take now. Both lists are usually empty.
 *
 * @param isDelayed whether its delay is above the limit now, so that it may soon be slow
 * @param isStarved whether it waits for processors far more than the median node
 * @param isBusy whether it is nearly full, unlike the median node
 * @param laggingGroupIds its replicas that have a backlog of entries to fetch or to apply
 * @param requestedGroupIds the groups that prefer this node, and whose leaders should hand over now
 */
public record LeaderReadiness(
    boolean isSlow,
    boolean isDelayed,
    boolean isStarved,
    boolean isBusy,
    IntList laggingGroupIds,
    IntList requestedGroupIds,
    LeaderLoad load) {
  public static final LeaderReadiness INITIAL =
      new LeaderReadiness(false, false, false, false, IntList.of(), IntList.of(), LeaderLoad.NONE);

  static LeaderReadiness read(ByteBuf input) {
    return new LeaderReadiness(
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        NodeIds.read(input),
        NodeIds.read(input),
        LeaderLoad.read(input));
  }

  void write(ByteBuf output) {
    NodeIds.write(
        output
            .writeBoolean(isSlow)
            .writeBoolean(isDelayed)
            .writeBoolean(isStarved)
            .writeBoolean(isBusy),
        laggingGroupIds);
    NodeIds.write(output, requestedGroupIds);
    load.write(output);
  }
}
