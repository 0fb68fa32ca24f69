package io.tandemlog.raft;

/**
 * The table that decides whether a member counts, in an election, as one that may have lost an
 * entry. {@link Configuration#isElectedBy} refuses a win if such members can have committed it.
 *
 * <p>A unanimous election assumes that old disks are a minority. Damage takes one more copy, so
 * once a member reports it, every member without proof may have lost the entry too. Skipped damage
 * counts only beside an old disk, or unrelated damage on two disks would stop every idle group.
 *
 * @param isDamageReported whether a member of the electorate reports {@link EntryLoss#DAMAGE}
 * @param isGroupRestored whether an operator has restored every voter's disk
 * @param isOldDiskReported whether a voter reports an {@linkplain EntryLoss#isDiskOld old disk}
 */
record LossRule(boolean isDamageReported, boolean isGroupRestored, boolean isOldDiskReported) {
  boolean mayHaveLostEntry(EntryLoss loss, boolean isVoter, boolean hasProof) {
    boolean isLossCounted =
        switch (loss) {
          case NONE -> false;
          case EMPTY_LOG -> isVoter;
          case OLD_DISK, LOST_WRITES -> !isGroupRestored;
          case SKIPPED_DAMAGE -> isOldDiskReported && !isGroupRestored;
          case OLD_CONFIGURATION, DAMAGE -> true;
        };
    return isLossCounted || (isDamageReported && !hasProof);
  }
}
