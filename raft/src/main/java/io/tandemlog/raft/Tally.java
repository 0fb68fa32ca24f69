package io.tandemlog.raft;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The grants that a candidate has received in one pre-vote or one election. */
final class Tally {
  private final MemberState state;
  private final Map<Integer, ProofClaim> grants = new TreeMap<>();

  Tally(MemberState state) {
    this.state = state;
  }

  /** Adds a grant, and returns whether the candidate has won. */
  boolean addGrant(int memberId, ProofClaim claim) {
    grants.put(memberId, claim);
    return isMajorityWithProof()
        || grants.keySet().containsAll(state.log.getConfiguration().getElectorate());
  }

  boolean isMajorityWithProof() {
    return state
        .log
        .getConfiguration()
        .hasQuorum(
            voterId -> {
              ProofClaim claim = grants.get(voterId);
              return claim != null && state.acceptsProof(voterId, claim);
            });
  }

  void forEachGrant(BiConsumer<Integer, ProofClaim> action) {
    grants.forEach(action);
  }

  boolean isEmpty() {
    return grants.isEmpty();
  }

  void clear() {
    grants.clear();
  }
}
