package io.tandemlog.server.control.routing;

/**
 * How many of a node's links have recently delayed commit messages, in either direction.
 *
 * @param queuedCount the links on which messages have waited noticeably
 * @param congestedCount those of them on which messages have waited long enough to stall commits
 */
public record LinkBacklog(int queuedCount, int congestedCount) {
  public static final LinkBacklog NONE = new LinkBacklog(0, 0);

  /**
   * Returns whether this node should give its leaderships to {@code other}. The factor keeps an
   * overload of all nodes from moving any.
   */
  public boolean isClearlyWorseThan(LinkBacklog other) {
    return congestedCount > other.congestedCount && queuedCount >= 2 * other.queuedCount;
  }

  /** Returns whether this node should get no leadership from {@code leader}. */
  public boolean isWorseThan(LinkBacklog leader) {
    return congestedCount > 0 && queuedCount > leader.queuedCount;
  }
}
