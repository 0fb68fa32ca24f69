package io.tandemlog.client;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.protocol.Welcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the next node to connect to. Runs on the loop. */
final class GatewayAddresses {
  private static final int MAX_LEARNED_ADDRESSES = 1024;
  private static final int MAX_MEMBER_ADDRESSES = 64;

  private final List<String> seeds;
  private final boolean isPinned;
  private final Set<String> learned = new LinkedHashSet<>();

  /** Tried after {@code seeds} and {@code learned}, because they may be unreachable. */
  private List<String> members = List.of();

  private final Set<String> failed = new HashSet<>();
  private final Set<String> refusing = new HashSet<>();

  /** The addresses to which a reconnect has failed since {@code reconnectRefusal}. */
  private final Set<String> failedSinceRefusal = new HashSet<>();

  private @Nullable ErrorDetail reconnectRefusal;

  GatewayAddresses(List<String> seeds, boolean isPinned) {
    this.seeds = seeds;
    this.isPinned = isPinned;
  }

  /** Replaces the learned addresses, so that nodes that have left the cluster are forgotten. */
  void updateAddresses(List<String> addresses) {
    if (!isPinned && !addresses.isEmpty()) {
      learned.clear();
      addresses.stream().limit(MAX_LEARNED_ADDRESSES).forEach(learned::add);
    }
  }

  /** A gateway that has not reached every member since its start cannot rule any address out. */
  void updateMembers(NodeAddresses addresses) {
    learned.clear();
    updateAddresses(addresses.gateways());
    members =
        Stream.concat(
                addresses.members().stream(),
                addresses.isComplete() ? Stream.empty() : members.stream())
            .distinct()
            .limit(MAX_MEMBER_ADDRESSES)
            .toList();
  }

  int getAddressCount() {
    return getAllAddresses().size();
  }

  /** Returns a random address among those that have not failed since all of them had. */
  String selectAddress(RandomGenerator random) {
    List<String> candidates = getCandidates();
    if (candidates.isEmpty()) {
      failed.clear();
      candidates = getCandidates();
    }
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Returns the address to which a new client moves, or null if it stays. */
  @Nullable String chooseFirstGateway(Welcome welcome, RandomGenerator random) {
    String assigned = findAssignedGateway(welcome);
    return assigned == null && hasMoreThanSeeds() ? selectAddress(random) : assigned;
  }

  /** Returns the address that {@code welcome} assigns, unless it has just failed, or null. */
  @Nullable String findAssignedGateway(Welcome welcome) {
    boolean isAssigned =
        (welcome.features() & Welcome.ASSIGNS_GATEWAY) != 0
            && !isPinned
            && !welcome.addresses().isEmpty()
            && !failed.contains(welcome.addresses().get(0));
    return isAssigned ? welcome.addresses().get(0) : null;
  }

  boolean isPinned() {
    return isPinned;
  }

  void markFailed(String address) {
    failed.add(address);
  }

  /** Records whether the latest answer of {@code address} to a handshake was a final refusal. */
  void setRefusing(String address, boolean isRefusing) {
    if (isRefusing && seeds.contains(address)) {
      refusing.add(address);
    } else {
      refusing.remove(address);
    }
  }

  /** A server that has not answered does not count, because it may accept the client later. */
  boolean areAllSeedsRefusing() {
    return refusing.containsAll(seeds);
  }

  /**
   * Records a failed handshake of a client that has been connected before. Returns a node's final
   * refusal once every address has failed since, because one reused address says nothing about the
   * cluster.
   */
  @Nullable ErrorDetail recordFailedReconnect(String address, ErrorDetail error) {
    if (reconnectRefusal == null && error.code().isRetryable()) {
      return null;
    }
    ErrorDetail refusal = reconnectRefusal == null ? error : reconnectRefusal;
    reconnectRefusal = refusal;
    failedSinceRefusal.add(address);
    if (!failedSinceRefusal.containsAll(getAllAddresses())) {
      return null;
    }
    clearReconnectRefusal();
    return refusal;
  }

  void clearReconnectRefusal() {
    reconnectRefusal = null;
    failedSinceRefusal.clear();
  }

  void clearFailures() {
    failed.clear();
  }

  boolean hasCandidates() {
    return !getCandidates().isEmpty();
  }

  boolean hasAlternativeTo(String address) {
    return getAllAddresses().stream().anyMatch(other -> !other.equals(address));
  }

  /** Returns whether the cluster has more nodes than the application named. */
  private boolean hasMoreThanSeeds() {
    return getCandidates().size() > seeds.size();
  }

  private List<String> getCandidates() {
    Set<String> candidates = new LinkedHashSet<>(seeds);
    candidates.addAll(learned);
    if (failed.containsAll(candidates)) {
      candidates.addAll(members);
    }
    candidates.removeAll(failed);
    return new ArrayList<>(candidates);
  }

  private Set<String> getAllAddresses() {
    Set<String> addresses = new HashSet<>(seeds);
    addresses.addAll(learned);
    addresses.addAll(members);
    return addresses;
  }
}
