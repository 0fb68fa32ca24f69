package io.tandemlog.server.control.metadata;

import java.util.function.IntPredicate;

/** The minority rule: how many of the members that are counted are on one side. */
public record MemberCount(int sideCount, int totalCount) {
  public static MemberCount countMembers(ClusterMetadata metadata, IntPredicate isOnSide) {
    int sideCount = 0;
    int totalCount = 0;
    for (NodeRecord node : metadata.nodes().values()) {
      if (node.isCounted()) {
        totalCount++;
        sideCount += isOnSide.test(node.id()) ? 1 : 0;
      }
    }
    return new MemberCount(sideCount, totalCount);
  }

  /** Returns whether the side refuses writes. */
  public boolean isMinority() {
    return sideCount == 0 || 2 * sideCount < totalCount;
  }

  /** Returns the count after one more node of this side has failed. */
  public MemberCount withoutOneNode() {
    return new MemberCount(sideCount - 1, totalCount);
  }

  public double getFraction() {
    return (double) sideCount / totalCount;
  }

  /** Returns a text such as "3 of 7". */
  public String formatRatio() {
    return sideCount + " of " + totalCount;
  }
}
