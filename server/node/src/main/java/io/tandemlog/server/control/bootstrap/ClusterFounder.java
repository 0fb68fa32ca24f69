package io.tandemlog.server.control.bootstrap;

import static io.tandemlog.server.control.bootstrap.JoinProtocol.IS_MEMBER;
import static io.tandemlog.server.control.bootstrap.JoinProtocol.NEXT_ADDRESS;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.placement.InitialPlacement;
import io.tandemlog.server.control.status.StatusDocument;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour of an empty node without a cluster id: it registers with its join addresses until
 * {@code init} forms a cluster that includes it. It never joins another cluster.
 *
 * <p>Each node points to the lowest of its join addresses. Following the pointers from any node
 * ends at one <em>root</em>: a node that points nowhere, or the lowest disk id of a cycle. Nodes
 * register along that path, and only the root forms a cluster, by one durable write. So concurrent
 * or repeated {@code init} commands need no agreement protocol. See {@code
 * journal/decisions/bootstrap.md}.
 */
public final class ClusterFounder implements CommandHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFounder.class);
  private static final int MAX_PATH_LENGTH = 64;
  private static final int MAX_REPLICA_COUNT = 7;
  private static final int MAX_KNOWN_MEMBER_COUNT = 8;
  private static final long STATUS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String KNOWN_MEMBERS = "known_members";
  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 2000;

  /** While the root answers, one round in this many also calls another join address. */
  private static final int OTHER_CALL_PERIOD = 4;

  private final NodeServices services;
  private final int formatLevel;
  private final NodeLoop loop;
  private final AdmissionListener listener;
  private final PendingNodeTable pendingNodes;
  private final @Nullable String nextAddress;
  private final List<String> otherAddresses;
  private long retryMillis = MIN_RETRY_MILLIS;
  private int roundCount;
  private String lastWarning = "";
  private boolean isOtherCallOutstanding;
  private boolean isRootReachable;
  private boolean isDecided;

  /** The address of a member that has answered or dialed this node. */
  private @Nullable String memberAddress;

  /**
   * Where this process has seen members. An address that falls silent stays, because its disk may
   * hold data, and prevents {@code init}.
   */
  private final Set<String> knownMemberAddresses = new LinkedHashSet<>();

  /** The cluster of the last member that has answered. */
  private ClusterIdentity memberCluster = ClusterIdentity.NONE;

  private boolean hasLoggedMissingId;

  /** A cluster that this node forms starts at {@code formatLevel}. */
  public ClusterFounder(NodeServices services, int formatLevel, AdmissionListener listener) {
    this.formatLevel = formatLevel;
    List<String> joinAddresses = services.joinAddresses();
    this.services = services;
    this.listener = listener;
    loop = services.getControlLoop();
    pendingNodes = new PendingNodeTable(loop, services.self());
    String ownAddress = services.self().address();
    nextAddress =
        joinAddresses.stream()
            .min(Comparator.naturalOrder())
            .filter(a -> !a.equals(ownAddress))
            .orElse(null);
    otherAddresses = joinAddresses.stream().distinct().filter(a -> !a.equals(ownAddress)).toList();
  }

  public void start() {
    LOGGER.info("This node belongs to no cluster, and has no --cluster-id; waiting for init");
    runRound();
  }

  /** Notes that a member runs at {@code address}, and registers there next. */
  public void onMemberSeen(String address) {
    memberAddress = address;
    if (knownMemberAddresses.size() < MAX_KNOWN_MEMBER_COUNT) {
      knownMemberAddresses.add(address);
    }
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    if (isDecided) {
      throw CommandException.ofUnavailable("this node is joining its cluster");
    }
    switch (command) {
      case JoinProtocol.REGISTER -> {
        addPendingNode(arguments);
        reply.succeed(
            JoinProtocol.encodeNode(services.self())
                .put(NEXT_ADDRESS, nextAddress)
                .put(JoinProtocol.RETRY_MILLIS, pendingNodes.getRetryMillis())
                .toString());
      }
      case JoinProtocol.IDENTIFY -> reply.succeed(describeSelf().toString());

      case "init" -> routeInit(arguments, reply);
      case JoinProtocol.FORM -> new Formation(arguments, reply).start();
      case "status" -> replyWithStatus(reply);
      default ->
          throw new CommandException(
              ErrorCode.NOT_INITIALIZED,
              "command \""
                  + command
                  + "\" needs a cluster, and this node is in none; \"tandem status\" says why");
    }
  }

  private JsonObject describeSelf() {
    return JoinProtocol.encodeNode(services.self()).put(KNOWN_MEMBERS, knownMemberAddresses);
  }

  private void addPendingNode(JsonObject description) {
    List<String> addresses =
        description.get(KNOWN_MEMBERS) == null ? List.of() : description.getStrings(KNOWN_MEMBERS);
    pendingNodes.addNode(
        JoinProtocol.decodeNode(description),
        addresses.stream().limit(MAX_KNOWN_MEMBER_COUNT).toList());
  }

  /** Advises {@code init} only after every node that could hold data has just shown none. */
  private void replyWithStatus(AdminService.Reply reply) {
    CompletableFuture<Problem> finding = new CompletableFuture<>();
    var _ =
        finding.thenAccept(
            problem ->
                reply.succeed(
                    StatusDocument.describePendingNodes(pendingNodes.getNodes(), problem)
                        .toString()));

    Consumer<String> onSilence =
        reason ->
            finding.complete(
                Problem.ofUnavailable(
                    "this node belongs to no cluster yet, and " + reason,
                    "start or reconnect the other nodes, which may hold data"));
    Consumer<ErrorDetail> onError = error -> onSilence.accept(error.message());
    Runnable onChecked =
        () ->
            finding.complete(
                isDecided
                    ? Problem.ofUnavailable("this node is joining its cluster", "ask again")
                    : memberAddress != null
                        ? describeMissingId(memberAddress)
                        : Problem.ofUnavailable(
                            "this node belongs to no cluster yet, and neither do those in its join list",
                            "check --data-dir if they should have data, or else run \"tandem cluster init\""));
    loop.schedule(STATUS_TIMEOUT_NANOS, () -> onSilence.accept("another node does not answer"));
    findRoot(_ -> searchForMember(onChecked, onError), onError);
  }

  private Problem describeMissingId(String address) {
    return Problem.ofUnavailable(
        "this node has an empty disk and no --cluster-id, and %s belongs to an existing cluster%s"
            .formatted(address, memberCluster.isKnown() ? " with the id " + memberCluster : ""),
        "to join a cluster, restart this node with --cluster-id and the id that \"tandem status\" prints there");
  }

  /**
   * Asks the join addresses and the known members, until one is a member and so becomes {@link
   * #memberAddress}. Each must answer, because a silent one may belong to an existing cluster.
   */
  private void searchForMember(Runnable onChecked, Consumer<ErrorDetail> onError) {
    checkNextAddress(new HashSet<>(), onChecked, onError);
  }

  private void checkNextAddress(
      Set<String> checked, Runnable onChecked, Consumer<ErrorDetail> onError) {
    String address =
        Stream.of(otherAddresses, knownMemberAddresses, pendingNodes.getMemberAddresses())
            .flatMap(Collection::stream)
            .filter(candidate -> !checked.contains(candidate))
            .findFirst()
            .orElse(null);
    if (memberAddress != null || address == null) {
      onChecked.run();
      return;
    }
    checked.add(address);
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        JoinProtocol.encodeNode(services.self()),
        answer -> {
          if (!recordMembership(address, answer)) {
            addPendingNode(answer);
          }
          checkNextAddress(checked, onChecked, onError);
        },
        error ->
            onError.accept(
                otherAddresses.contains(address)
                    ? error
                    : ErrorDetail.of(
                        error.code(),
                        error.message()
                            + "; a member of a cluster ran there, which the empty nodes remember until they restart")));
  }

  /** Returns whether {@code answer}, which came from {@code address}, is a member's. */
  private boolean recordMembership(String address, JsonObject answer) {
    ClusterIdentity cluster = JoinProtocol.getCluster(answer);
    if (answer.getBoolean(IS_MEMBER)) {
      memberCluster = cluster;
      onMemberSeen(address);
      return true;
    } else if (cluster.isKnown()) {
      throw CommandException.ofUnavailable(
          "that node has --cluster-id %s, so it forms no new cluster".formatted(cluster));
    }
    knownMemberAddresses.remove(address);

    if (address.equals(memberAddress)) {
      memberAddress = null;
    }
    return false;
  }

  private void runRound() {
    if (isDecided) {
      return;
    }
    // The other addresses take turns, because any of them may be down, removed or cut off.
    List<String> addresses =
        Stream.concat(Stream.ofNullable(memberAddress), otherAddresses.stream())
            .filter(address -> !address.equals(nextAddress))
            .distinct()
            .sorted()
            .toList();
    boolean isOtherCallDue =
        !addresses.isEmpty()
            && (memberAddress != null
                || !isRootReachable
                || loop.getRandom().nextInt(OTHER_CALL_PERIOD) == 0);
    if (!isOtherCallOutstanding && isOtherCallDue) {
      // Every second call goes to a member, which may be the only one that runs.
      int round = roundCount++;
      String address =
          round % 2 == 0 && memberAddress != null && !memberAddress.equals(nextAddress)
              ? memberAddress
              : addresses.get(round / 2 % addresses.size());
      isOtherCallOutstanding = true;
      registerAt(
          address,
          _ -> isOtherCallOutstanding = false,
          _ -> {
            isOtherCallOutstanding = false;
            if (address.equals(memberAddress)) {
              memberAddress = null;
            }
          });
    }
    long startNanos = loop.getNanos();
    findRoot(
        _ -> {
          isRootReachable = nextAddress != null;
          // A slow answer means that the node which all others register at is overloaded.
          long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos);
          scheduleRound(Math.clamp(4 * elapsedMillis, retryMillis, 4 * retryMillis));
        },
        error -> {
          isRootReachable = false;
          if (!error.message().equals(lastWarning)) {
            lastWarning = error.message();
            LOGGER.info("Not registered yet: {}", lastWarning);
          }
          retryMillis = Math.min(retryMillis * 5 / 4, MAX_BACKOFF_MILLIS);
          scheduleRound(retryMillis);
        });
  }

  private void scheduleRound(long intervalMillis) {
    long delayMillis = loop.getRandom().nextLong(intervalMillis * 3 / 4, intervalMillis + 1);
    loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::runRound);
  }

  /** Passes {@code onRoot} the root, or the first member on the path to it. */
  private void findRoot(Consumer<NodeDescription> onRoot, Consumer<ErrorDetail> onError) {
    followPointer(new ArrayList<>(List.of(services.self())), nextAddress, onRoot, onError);
  }

  private void followPointer(
      List<NodeDescription> path,
      @Nullable String address,
      Consumer<NodeDescription> onRoot,
      Consumer<ErrorDetail> onError) {
    if (address == null) {
      onRoot.accept(path.getLast());
      return;
    }
    registerAt(
        address,
        answer -> {
          NodeDescription node = JoinProtocol.decodeNode(answer);
          int cycleStart = path.indexOf(node);
          if (cycleStart >= 0) {
            List<NodeDescription> cycle = path.subList(cycleStart, path.size());
            onRoot.accept(
                Collections.min(cycle, Comparator.comparingLong(NodeDescription::diskId)));
          } else if (path.size() == MAX_PATH_LENGTH) {
            throw CommandException.ofInvalid(
                "the chain of join addresses exceeds " + MAX_PATH_LENGTH + " nodes");
          } else {
            path.add(node);
            String next = answer.get(NEXT_ADDRESS) == null ? null : answer.getString(NEXT_ADDRESS);
            followPointer(path, next, onRoot, onError);
          }
        },
        onError);
  }

  private void registerAt(
      String address, Consumer<JsonObject> onAnswer, Consumer<ErrorDetail> onError) {
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.REGISTER,
        describeSelf(),
        answer -> {
          retryMillis = answer.getInt(JoinProtocol.RETRY_MILLIS, 200, 1, 60_000);
          if (recordMembership(address, answer) && !isDecided) {
            onMemberAnswer(address, answer);
          }
          onAnswer.accept(answer);
        },
        onError);
  }

  /** A member assigns an id only if {@code init} has included this disk. */
  private void onMemberAnswer(String address, JsonObject answer) {
    int nodeId = JoinProtocol.getAssignedId(answer);
    if (nodeId != ClusterView.NO_NODE) {
      ClusterMetadata metadata = JoinProtocol.decodeMetadata(answer);
      isDecided = true;
      listener.onAdmitted(nodeId, metadata, _ -> {});
    } else if (!hasLoggedMissingId) {
      hasLoggedMissingId = true;
      Problem problem = describeMissingId(address);
      LOGGER.warn("Not joining, because {}; {}", problem.cause(), problem.nextStep());
    }
  }

  private void routeInit(JsonObject arguments, AdminService.Reply reply) {
    Formation formation = new Formation(arguments, reply);
    findRoot(
        root -> {
          if (root.equals(services.self())) {
            formation.start();
          } else {
            formation.forwardTo(root.address());
          }
        },
        formation::fail);
  }

  /** One {@code init} command. */
  private final class Formation {
    private final JsonObject arguments;
    private final AdminService.Reply reply;
    private final @Nullable PartitionMap partitions;
    private final int replicaCount;
    private final int expectedNodeCount;

    Formation(JsonObject arguments, AdminService.Reply reply) {
      this.arguments = arguments;
      this.reply = reply;
      InitId.putIfAbsent(arguments, loop.getRandom());
      partitions = PartitionArguments.parsePartitions(arguments);
      replicaCount = arguments.getInt("replicas", 3, 1, MAX_REPLICA_COUNT);
      expectedNodeCount =
          arguments.getInt("expected_nodes", replicaCount, 1, PendingNodeTable.MAX_NODE_COUNT);
    }

    void start() {
      searchForMember(
          () -> {
            if (memberAddress != null) {
              forwardTo(memberAddress);
            } else {
              CommandException.runStep(reply, this::formCluster);
            }
          },
          this::fail);
    }

    private void formCluster() {
      List<NodeDescription> nodes = pendingNodes.getNodes();
      if (isDecided) {
        throw CommandException.ofUnavailable("the cluster is being formed");
      } else if (nodes.size() < expectedNodeCount) {
        throw CommandException.ofUnavailable(
            nodes.size()
                + " of the "
                + expectedNodeCount
                + " expected nodes have joined"
                + (arguments.get("expected_nodes") == null
                    ? "; start one node for each replica, or give a lower --replicas or --expected-nodes"
                    : ""));
      }
      isDecided = true;
      int loopCount = services.loops().size();
      ClusterMetadata metadata =
          InitialPlacement.createMetadata(
              InitId.createClusterId(arguments, loop.getRandom()),
              nodes,
              partitions == null
                  ? PartitionMap.createUniform(
                      InitialPlacement.getDefaultPartitionCount(nodes.size(), loopCount))
                  : partitions,
              replicaCount,
              loopCount,
              formatLevel);
      listener.onAdmitted(
          nodes.indexOf(services.self()) + 1,
          metadata,
          member -> member.executeCommand(JoinProtocol.FORM, arguments, reply));
    }

    void forwardTo(String address) {
      AdminCall.startCall(
          services,
          address,
          JoinProtocol.FORM,
          arguments,
          result -> reply.succeed(result.toString()),
          this::fail);
    }

    void fail(ErrorDetail error) {
      reply.fail(error.code(), error.message());
    }
  }
}
