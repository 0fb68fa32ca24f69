package io.tandemlog.raft;

/**
 * What a member states about itself in each response. A member has proof if it certainly remembers
 * every vote and entry that it has acknowledged. See {@code journal/decisions/old-disks.md}.
 *
 * @param startId a random number that changes whenever the member may have lost state
 * @param proof the entry whose commit gave the member its proof, or {@link EntryId#NONE}
 */
public record ReplicaProof(long startId, EntryId proof) {
  /** The proof of a new group's member that cannot have an earlier state. */
  public static final EntryId INITIAL_PROOF = EntryId.FIRST;

  public boolean hasProof() {
    return proof.term() > 0;
  }
}
