package io.tandemlog.server.control.disk;

import io.tandemlog.raft.EntryLoss;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.storage.NodeStorage;
import java.util.EnumSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Treats a disk as restored if the node itself has evidence of that, so that a forgotten {@code
 * disk set-cluster} revives no token and serves no part of a transaction. See {@code
 * journal/decisions/restore-detection.md}.
 */
public final class RestoreDetection {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetection.class);

  private RestoreDetection() {}

  /**
   * Precedes the replicas' opening, and the start that overwrites the evidence. Blocks.
   *
   * @param isConfirmed see {@link ClusterBinding#isConfirmed}
   */
  public static void markIfRestored(
      NodeStorage storage, StoredMembership membership, boolean isConfirmed) {
    boolean isCopy = storage.isFileCopy();
    if (isCopy || membership.continuity().isDiskOld()) {
      LOGGER.info(
          "The data directory counts as restored, because {}",
          isCopy ? "its files are copies" : "the continuity file shows a later log position");
      // RestoreMark.START accepts other addresses, which only an operator may decide.
      RestoreMark.setMarks(
          storage.getStore(), EnumSet.of(RestoreMark.TIMELINES, RestoreMark.TOKENS));
    }
    if (isCopy && !isConfirmed && !membership.continuity().isDiskOld()) {
      // Two such disks would otherwise elect a leader with a third replica that is behind.
      membership.continuity().setDiskLoss(EntryLoss.OLD_DISK);
    }
    storage.acceptFileCopy();
  }
}
