package io.tandemlog.server.control.metadata;

import java.util.function.IntPredicate;

/** The minority rule: how many of the members that are expected to run are on one side. */
public record MemberCount(int sideCount, int totalCount) {
  public static MemberCount countMembers(ClusterMetadata metadata, IntPredicate isOnSide) {
    int sideCount = 0;
    int totalCount = 0;
    for (NodeRecord node : metadata.nodes().values()) {
      if (node.state().isExpectedUp()) {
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

  public double getFraction() {
    return (double) sideCount / totalCount;
  }

  /** Returns a text such as "3 of 7". */
  public String formatRatio() {
    return sideCount + " of " + totalCount;
  }
}
