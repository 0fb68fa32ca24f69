package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.ProofGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose responses a leader counts, and gives proof to the members that lack it.
 *
 * <p>For each start without proof, the leader appends a configuration that raises the member's
 * proof floor. The commit of that entry shows that the leader was still current after the start.
 * The start has proof once it holds the entry, and every earlier proof of that member is void.
 */
final class ProofIssuer {
  private static final long NOT_APPENDED = Long.MAX_VALUE;

  private final MemberState state;
  private final Map<Integer, Request> requests = new TreeMap<>();
  private final List<Integer> requiredMemberIds = new ArrayList<>();

  /** False only if no request needs an entry or a grant. Answered requests stay for the term. */
  private boolean hasPendingRequest = true;

  /** Whether the next entry must set {@link Configuration#getUnprovenTerm}. */
  private boolean mustLogUnprovenTerm;

  /** A member's latest start that has responded without proof. */
  private static final class Request {
    final long startId;
    final boolean isUnanimousVoter;
    long entryIndex = NOT_APPENDED;

    /** The index of the start's latest acknowledgement that no grant has answered, or 0. */
    long acknowledgedIndex;

    Request(long startId, boolean isUnanimousVoter) {
      this.startId = startId;
      this.isUnanimousVoter = isUnanimousVoter;
    }
  }

  ProofIssuer(MemberState state, Tally votes) {
    this.state = state;
    mustLogUnprovenTerm = votes.isUnproven();
    if (!votes.isMajorityWithProof()) {
      votes.forEachGrant(
          (memberId, claim) -> {
            if (!state.acceptsProof(memberId, claim)) {
              requests.put(memberId, new Request(claim.startId(), true));
            }
            if (claim.hasProof()) {
              requiredMemberIds.add(memberId);
            }
          });
    }
  }

  /**
   * Returns the members that must hold the term's first entry before anything commits: after a
   * unanimous election, those that had proof. A start that voted without proof may be the copy of a
   * running node. A member that lacks the new floor could form another majority with the original.
   */
  List<Integer> getRequiredMemberIds() {
    return requiredMemberIds;
  }

  /** Returns whether a response with {@code claim} counts towards a majority in this term. */
  boolean isCounted(int memberId, ReplicaProof claim) {
    return state.acceptsProof(memberId, claim) || isUnanimousVoter(memberId, claim);
  }

  /** Returns whether this start counts without proof, because it has elected this leader. */
  private boolean isUnanimousVoter(int memberId, ReplicaProof claim) {
    Request request = findRequest(memberId, claim);
    return request != null && request.isUnanimousVoter;
  }

  /**
   * Notes that the log of a member without proof is durable up to {@code index}, and returns
   * whether that acknowledgement counts.
   */
  boolean requestProof(int memberId, ReplicaProof claim, long index) {
    Request request = findRequest(memberId, claim);
    if (request == null) {
      request = new Request(claim.startId(), false);
      requests.put(memberId, request);
    }
    request.acknowledgedIndex = Math.max(request.acknowledgedIndex, index);
    hasPendingRequest = true;
    return isUnanimousVoter(memberId, claim);
  }

  /** Drops removed members' requests. One that is added again needs proof from a later entry. */
  void retainMembers(Configuration configuration) {
    requests.keySet().removeIf(memberId -> !configuration.isMember(memberId));
  }

  /** Returns the configuration that new requests need as the next entry, or null without any. */
  @Nullable Configuration createProofEntry() {
    if (!hasPendingRequest && !mustLogUnprovenTerm) {
      return null;
    }
    Configuration entry =
        mustLogUnprovenTerm
            ? state.log.getConfiguration().withUnprovenTerm(state.getNextEntry())
            : null;
    for (Map.Entry<Integer, Request> request : requests.entrySet()) {
      if (request.getValue().entryIndex == NOT_APPENDED) {
        entry =
            (entry == null ? state.log.getConfiguration() : entry)
                .withProofFloor(request.getKey(), state.getNextEntry());
      }
    }
    return entry;
  }

  /** The result of {@link #createProofEntry} is now the last entry. */
  void onProofEntryAppended() {
    mustLogUnprovenTerm = false;
    for (Request request : requests.values()) {
      request.entryIndex = Math.min(request.entryIndex, state.log.getLastIndex());
    }
  }

  /** Grants the proofs that are due, and returns whether the leader's own was among them. */
  boolean grantProofs() {
    if (!hasPendingRequest) {
      return false;
    }
    hasPendingRequest = false;
    boolean isOwnProofGranted = false;
    for (Map.Entry<Integer, Request> entry : requests.entrySet()) {
      Request request = entry.getValue();
      if (request.entryIndex > Math.min(state.commitIndex, request.acknowledgedIndex)) {
        hasPendingRequest |= request.entryIndex == NOT_APPENDED || request.acknowledgedIndex > 0;
        continue;
      }
      request.acknowledgedIndex = 0;
      ProofGrant grant = new ProofGrant(state.getTerm(), request.startId, request.entryIndex);
      if (entry.getKey() == state.id) {
        isOwnProofGranted = state.acceptGrant(grant);
      } else {
        state.environment.send(entry.getKey(), grant);
      }
    }
    return isOwnProofGranted;
  }

  private @Nullable Request findRequest(int memberId, ReplicaProof claim) {
    Request request = requests.get(memberId);
    return request != null && request.startId == claim.startId() ? request : null;
  }
}
