package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MemberCount;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.session.SessionLayer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster through the join list, while this member has sessions with no majority.
 *
 * <p>A copy of a cluster has the original's stored addresses, so only the join list says where a
 * node belongs. A node takes the incarnation of the members that its list leads to, unless their
 * address histories conflict with its own, or it is not {@link Announcement#isDirectedTo} them. If
 * there are none, a waiting node that a majority of waiting nodes has called creates an
 * incarnation. Several may do so at once; those incarnations merge by the same rule. See {@code
 * journal/decisions/copies-and-addresses.md}.
 */
public final class MemberSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberSearch.class);
  private static final long WAITING_INTERVAL_MILLIS = 200;
  private static final long INTERVAL_MILLIS = 1000;

  /** Keeps the calls to one join address under 125 a second. */
  private static final long INTERVAL_MILLIS_PER_NODE = 8;

  /** Other waiting nodes and their join lists extend {@link #joinAddresses} up to this size. */
  private static final int MAX_JOIN_ADDRESS_COUNT = 64;

  private final ControlContext context;
  private final NodeServices services;
  private final MetadataService metadata;
  private final PeerAdmission admission;
  private final IncarnationService incarnation;
  private final StoredMembership membership;
  private final SearchCalls calls;
  private final JoinListPoller poller;
  private final Set<String> joinAddresses;

  /** The last call of each member that had no session with this node, and no conflict. */
  private final Map<Integer, Announcement> callers = new TreeMap<>();

  private List<Integer> lostIds = List.of();

  /** Where a member has a session with this node's id, according to the last round. */
  private @Nullable String duplicateAddress;

  private @Nullable Problem obstacle;

  /** Not null while {@link #requireNewAddresses} blocks the start. */
  private @Nullable Problem startProblem;

  /** The answers of one round. */
  private static final class Answers {
    final List<Announcement> accepted = new ArrayList<>();

    /** A node that the request was not {@link Announcement#isDirectedTo}. */
    @Nullable Announcement unrelated;

    /** Another process that waits with this node's id, as this one does. */
    @Nullable Announcement waitingCopy;

    /** Whether a join address that had not answered before the round may lead to later members. */
    boolean mayLackMembers;
  }

  public MemberSearch(
      ControlContext context,
      NodeServices services,
      SessionLayer sessions,
      MetadataService metadata,
      PeerAdmission admission,
      IncarnationService incarnation,
      StoredMembership membership) {
    this.membership = membership;
    this.context = context;
    this.services = services;
    this.metadata = metadata;
    this.admission = admission;
    this.incarnation = incarnation;
    joinAddresses = new LinkedHashSet<>(services.joinAddresses());
    calls = new SearchCalls(context, services, sessions);
    poller = new JoinListPoller(services, metadata, admission);
    context
        .messenger()
        .register(SearchMessage.TYPE, (sourceId, _, message) -> onMessage(sourceId, message));
  }

  public void start() {
    if (incarnation.isWaiting()) {
      LOGGER.info(
          "This node's address or join list has changed; searching for members at {}",
          joinAddresses);
      runRound();
    } else {
      scheduleRound();
    }
  }

  /** Returns why this node takes no part in its cluster, or null. */
  public @Nullable Problem findProblem() {
    if (admission.getExclusion() != null) {
      return admission.getExclusion();
    } else if (startProblem != null) {
      return startProblem;
    } else if (obstacle != null && isSearching()) {
      return obstacle;
    } else if (incarnation.isWaiting()) {
      return Problem.ofUnavailable(
          "node %d has a new address or join list, and its list %s leads to no running member yet"
              .formatted(context.nodeId(), services.joinAddresses()),
          "start most of the nodes, with their current addresses in --join");
    }
    return null;
  }

  boolean isOnlyMemberWithoutProof() {
    return membership.identity().lastStart().startCount() > 0
        && MemberCount.countMembers(metadata.getMetadata(), id -> id != context.nodeId())
                .sideCount()
            == 0
        && !membership.continuity().hasAnyProof();
  }

  /** See {@link JoinListPoller}. Every later round repeats it. */
  public void pollJoinList() {
    poller.pollAddresses();
  }

  /** Returns whether a call or a write that is in progress may change the published metadata. */
  boolean isUpdatingMetadata() {
    return poller.hasPendingCalls()
        || admission.isFetchingMetadata()
        || metadata.getLatestVersion() != metadata.getMetadata().version();
  }

  /**
   * Sets whether the start needs an answer from each join address that this disk has never known,
   * and returns whether one is missing.
   */
  boolean requireNewAddresses(boolean isRequired) {
    List<String> addresses =
        isRequired
            ? poller.listUnansweredAddresses().stream()
                .filter(incarnation::isNewJoinAddress)
                .toList()
            : List.of();
    if (addresses.isEmpty()) {
      startProblem = null;
      return false;
    }
    Problem problem =
        Problem.ofUnavailable(
            "this disk may predate the nodes at %s, which do not answer".formatted(addresses),
            "start them, or remove them from --join if the cluster has only this node");
    if (startProblem == null) {
      LOGGER.warn("Not serving yet, because {}; {}", problem.cause(), problem.nextStep());
    }
    startProblem = problem;
    return true;
  }

  void onStartFinished() {
    admission.onStartFinished();
  }

  /** Lets the survivors create an incarnation without the nodes that {@code recover} names. */
  public void setLostNodes(List<Integer> nodeIds) {
    lostIds = nodeIds;
  }

  public JsonObject answerSearch(JsonObject request) {
    Announcement caller = Announcement.decode(request);
    if (!isMember()) {
      throw CommandException.ofUnavailable("this node has left its cluster");
    }
    return answerCaller(caller).encode();
  }

  private void onMessage(int sourceId, SearchMessage message) {
    if (message.isAnswer()) {
      calls.onAnswer(sourceId, message);
    } else if (isMember()) {
      Announcement answer = answerCaller(message.announcement());
      context.sendMessage(
          sourceId, SearchMessage.TYPE, new SearchMessage(message.callId(), true, answer));
    }
  }

  private Announcement answerCaller(Announcement caller) {
    ClusterMetadata current = metadata.getMetadata();
    Announcement own = createAnnouncement(false, Map.of());
    if (caller.nodeId() != context.nodeId()
        && current.getNode(caller.nodeId()) != null
        && !admission.isConnected(caller.nodeId())
        && caller.isDirectedTo(own)
        && !caller.conflictsWith(own)) {
      callers.put(caller.nodeId(), caller);
      lostIds = caller.lostIds().isEmpty() ? lostIds : caller.lostIds();
    }
    Map<Integer, String> addresses = new TreeMap<>();
    callers.forEach((nodeId, announcement) -> addresses.put(nodeId, announcement.address()));
    addresses.remove(caller.nodeId());
    for (NodeRecord node : current.nodes().values()) {
      if (admission.isConnected(node.id())) {
        addresses.put(node.id(), admission.getAddress(node));
      }
    }
    return createAnnouncement(false, addresses);
  }

  private boolean isMember() {
    return admission.getExclusion() == null && !metadata.getMetadata().isRetired(context.nodeId());
  }

  private boolean isSearching() {
    return isMember() && (incarnation.isWaiting() || !admission.hasMajority());
  }

  private void scheduleRound() {
    long intervalMillis =
        (incarnation.isWaiting() ? WAITING_INTERVAL_MILLIS : INTERVAL_MILLIS)
            + INTERVAL_MILLIS_PER_NODE * metadata.getMetadata().nodes().size();
    long delayMillis = context.loop().getRandom().nextLong(intervalMillis, intervalMillis * 3 / 2);
    context.loop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::runRound);
  }

  private void runRound() {
    if (isMember()) {
      pollJoinList();
    }
    if (!isSearching()) {
      obstacle = null;
      if (startProblem == null) {
        incarnation.confirmJoinAddresses();
      }
      scheduleRound();
      return;
    }
    Set<String> awaited = new LinkedHashSet<>(joinAddresses);
    if (duplicateAddress != null) {
      awaited.add(duplicateAddress);
    }
    awaited.remove(services.self().address());
    Answers answers = new Answers();
    answers.mayLackMembers =
        incarnation.isWaiting() && requireNewAddresses(isOnlyMemberWithoutProof());
    if (awaited.isEmpty()) {
      finishRound(answers);
    }
    for (String address : List.copyOf(awaited)) {
      Announcement request = createAnnouncement(incarnation.isNewJoinAddress(address), Map.of());
      calls.startCall(
          address,
          admission.findPeerAt(address),
          request,
          answer -> {
            if (answer != null) {
              addAnswer(address, request, answer, answers);
            }
            if (awaited.remove(address) && awaited.isEmpty()) {
              finishRound(answers);
            }
          });
    }
  }

  private void addAnswer(
      String address, Announcement request, Announcement answer, Answers answers) {
    if (answer.startId() == services.startId()) {
      return;
    }
    if (!request.isDirectedTo(answer) && !isUnmovedMember(answer)) {
      answers.unrelated = answer;
    } else if (answer.nodeId() == context.nodeId()
        && answer.clusterId() == metadata.getMetadata().clusterId()) {
      if (incarnation.isWaiting() && !answer.isWaiting()) {
        admission.excludeAsDuplicate("at " + answer.address());
      } else if (incarnation.isWaiting()) {
        answers.waitingCopy = answer;
      }
    } else if (joinAddresses.contains(address)) {
      answers.accepted.add(answer);
    }
  }

  /**
   * Members also take a new incarnation if only their join lists have grown. A copy can have a
   * member's address and join list too, but not the addresses of all its nodes.
   */
  private boolean isUnmovedMember(Announcement answer) {
    ClusterMetadata current = metadata.getMetadata();
    Map<Integer, String> addresses = new TreeMap<>(answer.addresses());
    addresses.put(answer.nodeId(), answer.address());
    return answer.hasMajority()
        && current.getNode(answer.nodeId()) != null
        && current.nodes().values().stream()
            .allMatch(
                node ->
                    addresses.getOrDefault(node.id(), node.getAddress()).equals(node.getAddress()))
        && answer.joinAddresses().containsAll(services.joinAddresses());
  }

  private void finishRound(Answers answers) {
    if (isSearching() && !incarnation.isSaving()) {
      Problem found = chooseIncarnation(answers);
      String incompatibleAddress = calls.findIncompatibleAddress();
      if (found == null && incompatibleAddress != null) {
        found =
            Problem.ofUnavailable(
                "the node at %s runs a release that cannot form a session with this one"
                    .formatted(incompatibleAddress),
                "upgrade and start all nodes of this cluster");
      }
      if (found != null && !found.equals(obstacle)) {
        LOGGER.warn("Not joining, because {}; {}", found.cause(), found.nextStep());
      }
      obstacle = found;
    }
    scheduleRound();
  }

  /** Acts on the answers of one round. Returns why this node cannot join their senders, or null. */
  private @Nullable Problem chooseIncarnation(Answers answers) {
    Announcement own = createAnnouncement(false, Map.of());
    if (own.isWaiting()) {
      extendJoinAddresses(answers.accepted, own);
    }
    List<Announcement> members = new ArrayList<>(answers.accepted);
    members.removeIf(Announcement::isWaiting);
    members.sort(Comparator.comparingInt(Announcement::nodeId));
    List<Announcement> witnesses = List.copyOf(members);
    List<Announcement> conflicting = members.stream().filter(own::conflictsWith).toList();
    conflicting.forEach(
        other ->
            members.removeIf(
                member ->
                    member.clusterId() == other.clusterId()
                        && member.incarnationId() == other.incarnationId()));
    // The session may be with a dead process, so the next round calls its address.
    duplicateAddress =
        witnesses.stream()
            .filter(member -> members.contains(member) || own.hasSameStoredIncarnation(member))
            .filter(member -> member.incarnationId() != own.incarnationId())
            .map(member -> member.addresses().get(context.nodeId()))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(answers.waitingCopy == null ? null : answers.waitingCopy.address());
    if (duplicateAddress != null) {
      return Problem.ofUnavailable(
          "node %d already runs at %s".formatted(context.nodeId(), duplicateAddress),
          "stop one of its two copies");
    } else if (!members.isEmpty()) {
      followMembers(members);
      return null;
    } else if (incarnation.isWaiting() && !answers.mayLackMembers) {
      createIncarnationIfMajority();
    }
    Announcement refused = conflicting.isEmpty() ? answers.unrelated : conflicting.getFirst();
    return refused == null ? null : describeRefusal(own, refused);
  }

  private static Problem describeRefusal(Announcement own, Announcement other) {
    if (!own.conflictsWith(other)) {
      return Problem.ofUnavailable(
          "the node at %s may belong to a copy of the cluster".formatted(other.address()),
          "start the other nodes of this cluster, or, if it has moved there, add %s to that node's --join"
              .formatted(own.address()));
    }
    return Problem.ofUnavailable(
        "this disk and the node at %s are from different %s"
            .formatted(
                other.address(),
                other.clusterId() == own.clusterId() ? "copies of the cluster" : "clusters"),
        "correct --join or --data-dir, or start with an empty directory to join that node");
  }

  /** {@code members} are in ascending order of node id. */
  private void followMembers(List<Announcement> members) {
    Announcement best =
        members.stream().filter(Announcement::hasMajority).findFirst().orElse(members.getFirst());
    long id = admission.getIncarnationId();
    // Of two nodes without a majority that call each other, only the higher node id changes.
    boolean isPreferred =
        incarnation.isWaiting()
            || best.hasMajority()
            || best.nodeId() < context.nodeId()
            || !callers.containsKey(best.nodeId());
    if (best.incarnationId() != id && isPreferred) {
      id = best.incarnationId();
      LOGGER.info("Joining incarnation {} of the node at {}", Long.toHexString(id), best.address());
      incarnation.adoptIncarnation(id);
    }
    for (Announcement member : members) {
      if (member.incarnationId() == id) {
        member.addresses().forEach(admission::suggestAddress);
        admission.suggestAddress(member.nodeId(), member.address());
      }
    }
  }

  /** Waiting nodes that a chain of join lists connects must all find the same incarnation. */
  private void extendJoinAddresses(List<Announcement> answers, Announcement own) {
    Stream.concat(answers.stream(), callers.values().stream())
        .filter(other -> other.isWaiting() && !other.conflictsWith(own))
        .flatMap(other -> Stream.concat(other.joinAddresses().stream(), Stream.of(other.address())))
        .takeWhile(_ -> joinAddresses.size() < MAX_JOIN_ADDRESS_COUNT)
        .forEach(joinAddresses::add);
  }

  private void createIncarnationIfMajority() {
    int balance = 0;
    for (NodeRecord node : metadata.getMetadata().nodes().values()) {
      Announcement caller = callers.get(node.id());
      if (node.state().isExpectedUp() && !lostIds.contains(node.id())) {
        balance += node.id() == context.nodeId() || (caller != null && caller.isWaiting()) ? 1 : -1;
      }
    }
    if (balance > 0) {
      LOGGER.info(
          "Most members have new addresses; creating incarnation {}",
          Long.toHexString(services.startId()));
      context.counters().increment("cluster.incarnation_created");
      incarnation.adoptIncarnation(services.startId());
      callers.forEach((nodeId, caller) -> admission.suggestAddress(nodeId, caller.address()));
    }
  }

  private Announcement createAnnouncement(boolean isTargetNew, Map<Integer, String> addresses) {
    return new Announcement(
        metadata.getMetadata().clusterId(),
        context.nodeId(),
        services.startId(),
        services.self().address(),
        services.joinAddresses(),
        isTargetNew,
        admission.getIncarnationId(),
        incarnation.getStoredId(),
        admission.hasMajority(),
        lostIds,
        incarnation.getKnownDisks(),
        addresses);
  }
}
