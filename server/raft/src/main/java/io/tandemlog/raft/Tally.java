package io.tandemlog.raft;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The grants that a candidate has received in one pre-vote or one election. */
final class Tally {
  private final MemberState state;
  private final Map<Integer, ReplicaProof> grants = new TreeMap<>();
  private final Map<Integer, EntryLoss> losses = new TreeMap<>();

  Tally(MemberState state) {
    this.state = state;
  }

  /** Adds a grant, and returns whether the candidate has won. */
  boolean addGrant(int memberId, ReplicaProof claim, EntryLoss loss) {
    grants.put(memberId, claim);
    losses.put(memberId, loss);
    return state
        .log
        .getConfiguration()
        .isElectedBy(getProofs(), losses, state.forks.listMemberIds());
  }

  boolean isMajorityWithProof() {
    return state.log.getConfiguration().hasQuorumWithProof(getProofs());
  }

  /** Returns whether the win needs a vote without proof, or the first use of a trusted disk. */
  boolean isUnproven() {
    Configuration configuration = state.log.getConfiguration();
    Map<Integer, EntryId> proofs = getProofs();
    proofs
        .values()
        .removeIf(
            proof ->
                proof.index() == Raft.TRUSTED_PROOF_INDEX
                    && proof.term() >= configuration.getUnprovenTerm());
    return !configuration.hasQuorumWithProof(proofs);
  }

  private Map<Integer, EntryId> getProofs() {
    Map<Integer, EntryId> proofs = new TreeMap<>();
    grants.forEach((memberId, claim) -> proofs.put(memberId, claim.proof()));
    return proofs;
  }

  void forEachGrant(BiConsumer<Integer, ReplicaProof> action) {
    grants.forEach(action);
  }

  boolean isEmpty() {
    return grants.isEmpty();
  }

  void clear() {
    grants.clear();
    losses.clear();
  }
}
