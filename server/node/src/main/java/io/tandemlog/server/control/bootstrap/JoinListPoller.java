package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.kernel.ClusterView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the join addresses that no session dials, for members that have moved and for newer
 * metadata. A node can reach a majority of its stored members although the cluster has grown, or
 * has retired them all.
 */
final class JoinListPoller {
  private final NodeServices services;
  private final MetadataService metadata;
  private final PeerAdmission admission;
  private final BiConsumer<Integer, String> memberListener;
  private final Set<String> pendingAddresses = new HashSet<>();

  /** The addresses of nodes with another secret, which would log every further call. */
  private final Set<String> foreignAddresses = new HashSet<>();

  /** The answer from each address whose last call has succeeded. */
  private final Map<String, Answer> answers = new TreeMap<>();

  /** By address, the error of each last call that a node of another release has refused. */
  private final Map<String, ErrorDetail> versionErrors = new TreeMap<>();

  private boolean requiresAllAnswers;

  /**
   * An answer to {@link JoinProtocol#IDENTIFY}.
   *
   * @param cluster {@link ClusterIdentity#NONE} unless the node is a member
   */
  private record Answer(long diskId, ClusterIdentity cluster, long startId, long metadataVersion) {}

  /** {@code memberListener} gets the node id and address of each stored member that answers. */
  JoinListPoller(
      NodeServices services,
      MetadataService metadata,
      PeerAdmission admission,
      BiConsumer<Integer, String> memberListener) {
    this.services = services;
    this.metadata = metadata;
    this.admission = admission;
    this.memberListener = memberListener;
  }

  /** Sets whether the calls include the {@link #listUnansweredAddresses} that a session dials. */
  void setRequiresAllAnswers(boolean isRequired) {
    requiresAllAnswers = isRequired;
  }

  void pollAddresses() {
    streamOtherAddresses()
        .filter(address -> isUnknown(address) || (requiresAllAnswers && !isAnswered(address)))
        .filter(address -> !pendingAddresses.contains(address))
        .toList()
        .forEach(this::startCall);
  }

  boolean hasPendingCalls() {
    return !pendingAddresses.isEmpty();
  }

  /** Returns whether the join list has an address that is not known to lead to this node. */
  boolean hasOtherAddress() {
    return streamOtherAddresses().findAny().isPresent();
  }

  /** Returns the join addresses that have not shown that they have no newer metadata. */
  List<String> listUnansweredAddresses() {
    return streamOtherAddresses().filter(address -> !isAnswered(address)).toList();
  }

  /** Returns a join address at which another process of this cluster has this disk, or null. */
  @Nullable String findDuplicateAddress() {
    return answers.entrySet().stream()
        .filter(
            entry ->
                isOwnCluster(entry.getValue())
                    && entry.getValue().diskId() == services.self().diskId()
                    && entry.getValue().startId() != services.startId())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Describes a member of another cluster that answers at a join address, or returns null. */
  @Nullable String describeForeignMember() {
    return answers.entrySet().stream()
        .filter(entry -> entry.getValue().cluster().isKnown() && !isOwnCluster(entry.getValue()))
        .map(entry -> entry.getKey() + " belongs to cluster " + entry.getValue().cluster())
        .findFirst()
        .orElse(null);
  }

  /** Returns how a node of another release has refused the last call, or null. */
  @Nullable String findVersionRefusal() {
    return versionErrors.values().stream().map(ErrorDetail::message).findFirst().orElse(null);
  }

  private Stream<String> streamOtherAddresses() {
    return services.joinAddresses().stream().distinct().filter(address -> !isSelf(address));
  }

  private boolean isSelf(String address) {
    Answer answer = answers.get(address);
    return address.equals(services.self().address())
        || (answer != null && answer.startId() == services.startId());
  }

  private boolean isOwnCluster(Answer answer) {
    return answer.cluster().equals(services.cluster());
  }

  private boolean isAnswered(String address) {
    Answer answer = answers.get(address);
    return answer == null
        ? foreignAddresses.contains(address)
        : !isOwnCluster(answer) || answer.metadataVersion() <= metadata.getMetadata().version();
  }

  /** Returns whether {@code address} is neither a member's, nor another name of a connected one. */
  private boolean isUnknown(String address) {
    NodeRecord member = findMember(answers.get(address));
    return admission.findPeerAt(address) == ClusterView.NO_NODE
        && !foreignAddresses.contains(address)
        && (member == null || !admission.isConnected(member.id()));
  }

  private @Nullable NodeRecord findMember(@Nullable Answer answer) {
    return answer == null || !isOwnCluster(answer)
        ? null
        : metadata.getMetadata().findNode(node -> node.diskId() == answer.diskId());
  }

  private void startCall(String address) {
    pendingAddresses.add(address);
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        new JsonObject(),
        result -> onResult(address, result),
        error -> {
          pendingAddresses.remove(address);
          answers.remove(address);
          versionErrors.remove(address);
          if (error.code() == ErrorCode.UNAUTHENTICATED) {
            foreignAddresses.add(address);
          } else if (error.code() == ErrorCode.UNSUPPORTED_VERSION) {
            versionErrors.put(address, error);
          }
        });
  }

  private void onResult(String address, JsonObject result) {
    pendingAddresses.remove(address);
    versionErrors.remove(address);
    NodeDescription node = JoinProtocol.decodeNode(result);
    Answer answer =
        result.getBoolean(JoinProtocol.IS_MEMBER)
            ? new Answer(
                node.diskId(),
                JoinProtocol.getCluster(result),
                result.getLong(JoinProtocol.START_ID),
                result.getLong(JoinProtocol.METADATA_VERSION))
            : new Answer(node.diskId(), ClusterIdentity.NONE, 0, 0);
    answers.put(address, answer);
    NodeRecord member = findMember(answer);
    if (member != null) {
      memberListener.accept(member.id(), node.address());
    }
    if (isOwnCluster(answer) && answer.metadataVersion() > metadata.getLatestVersion()) {
      admission.fetchMetadata(address);
    }
  }
}
