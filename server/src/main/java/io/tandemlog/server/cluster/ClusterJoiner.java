package io.tandemlog.server.cluster;

import static io.tandemlog.server.cluster.JoinProtocol.IS_MEMBER;
import static io.tandemlog.server.cluster.JoinProtocol.NEXT_ADDRESS;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.controller.InitialPlacement;
import io.tandemlog.server.controller.NodeDescription;
import io.tandemlog.server.core.AdminService;
import io.tandemlog.server.core.NodeLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour of a node that belongs to no cluster: it registers with its join addresses until a
 * member admits it, or until {@code init} forms a cluster.
 *
 * <p>Each node points to the lowest of its join addresses. Following the pointers from any node
 * ends at one <em>root</em>: a node that points nowhere, or the lowest disk id of a cycle. Nodes
 * register along that path, and only the root forms a cluster, by one durable write. So concurrent
 * or repeated {@code init} commands need no agreement protocol. See {@code journal/bootstrap.md}.
 */
public final class ClusterJoiner implements CommandHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final int MAX_PATH_LENGTH = 64;
  private static final int MAX_PARTITION_COUNT = 16_384;
  private static final int MAX_REPLICA_COUNT = 7;
  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 2000;

  /** While the root answers, one round in this many also calls another join address. */
  private static final int OTHER_CALL_PERIOD = 4;

  private final NodeServices services;
  private final NodeLoop loop;
  private final Listener listener;
  private final Roster roster;
  private final @Nullable String nextAddress;
  private final List<String> otherAddresses;
  private long retryMillis = MIN_RETRY_MILLIS;
  private int roundCount;
  private String lastWarning = "";
  private boolean isOtherCallOutstanding;
  private boolean isRootReachable;
  private boolean isDecided;

  /** The address of a member that has answered or invited this node. */
  private @Nullable String memberAddress;

  /** Stores the membership. */
  public interface Listener {
    /** Called once. Runs {@code onDurable} when a restart would find the membership. */
    void onAdmitted(int nodeId, ClusterMetadata metadata, Runnable onDurable);
  }

  public ClusterJoiner(NodeServices services, List<String> joinAddresses, Listener listener) {
    this.services = services;
    this.listener = listener;
    loop = services.getControlLoop();
    roster = new Roster(loop, services.self());
    String ownAddress = services.self().address();
    nextAddress =
        joinAddresses.stream()
            .min(Comparator.naturalOrder())
            .filter(a -> !a.equals(ownAddress))
            .orElse(null);
    otherAddresses = joinAddresses.stream().distinct().filter(a -> !a.equals(ownAddress)).toList();
  }

  public void start() {
    LOGGER.info(
        "This node belongs to no cluster; waiting for init or for admission by {}", otherAddresses);
    runRound();
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    if (isDecided) {
      throw CommandException.ofUnavailable("this node is joining its cluster");
    }
    switch (command) {
      case JoinProtocol.REGISTER -> {
        roster.addNode(JoinProtocol.decodeNode(arguments));
        reply.succeed(
            JoinProtocol.encodeNode(services.self())
                .put(NEXT_ADDRESS, nextAddress)
                .put(JoinProtocol.RETRY_MILLIS, roster.getRetryMillis())
                .toString());
      }
      case JoinProtocol.IDENTIFY ->
          reply.succeed(JoinProtocol.encodeNode(services.self()).toString());
      case JoinProtocol.INVITE -> {
        memberAddress = JoinProtocol.getAddress(arguments);
        reply.succeed("{}");
      }
      case "init" -> routeInit(arguments, reply);
      case JoinProtocol.FORM -> new Formation(arguments, reply).start();
      case "status" -> reply.succeed(StatusDocument.describeRoster(roster.getNodes()).toString());
      default ->
          throw new CommandException(
              ErrorCode.NOT_INITIALIZED,
              "command \"" + command + "\" needs a cluster; run \"cluster init\" first");
    }
  }

  private void runRound() {
    if (isDecided) {
      return;
    }
    // The other addresses take turns, which finds a cluster whose first address is down.
    boolean isOtherCallDue =
        memberAddress != null
            ? !memberAddress.equals(nextAddress)
            : !otherAddresses.isEmpty()
                && (!isRootReachable || loop.getRandom().nextInt(OTHER_CALL_PERIOD) == 0);
    if (!isOtherCallOutstanding && isOtherCallDue) {
      String address =
          memberAddress != null
              ? memberAddress
              : otherAddresses.get(roundCount++ % otherAddresses.size());
      isOtherCallOutstanding = true;
      registerAt(
          address,
          _ -> isOtherCallOutstanding = false,
          _ -> {
            isOtherCallOutstanding = false;
            memberAddress = null;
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
        JoinProtocol.encodeNode(services.self()),
        answer -> {
          retryMillis = answer.getInt(JoinProtocol.RETRY_MILLIS, 200, 1, 60_000);
          if (answer.getBoolean(IS_MEMBER)) {
            memberAddress = address;
          }
          int nodeId = answer.getInt(JoinProtocol.NODE_ID, 0, 1, Integer.MAX_VALUE);
          if (nodeId != 0 && !isDecided) {
            ClusterMetadata metadata = JoinProtocol.decodeMetadata(answer);
            isDecided = true;
            listener.onAdmitted(nodeId, metadata, () -> {});
          }
          onAnswer.accept(answer);
        },
        onError);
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
    private final int partitionCount;
    private final int replicaCount;
    private final int expectedNodeCount;

    Formation(JsonObject arguments, AdminService.Reply reply) {
      this.arguments = arguments;
      this.reply = reply;
      partitionCount = arguments.getInt("partitions", 0, 1, MAX_PARTITION_COUNT);
      replicaCount = arguments.getInt("replicas", 3, 1, MAX_REPLICA_COUNT);
      expectedNodeCount = arguments.getInt("expected_nodes", 1, 1, Roster.MAX_NODE_COUNT);
    }

    void start() {
      checkAddress(0);
    }

    /** Every join address must answer, because a silent one may belong to an existing cluster. */
    private void checkAddress(int index) {
      if (memberAddress != null) {
        forwardTo(memberAddress);
      } else if (index == otherAddresses.size()) {
        CommandException.runStep(reply, this::formCluster);
      } else {
        String address = otherAddresses.get(index);
        AdminCall.startCall(
            services,
            address,
            JoinProtocol.IDENTIFY,
            new JsonObject(),
            answer -> {
              if (answer.getBoolean(IS_MEMBER)) {
                memberAddress = address;
              } else {
                roster.addNode(JoinProtocol.decodeNode(answer));
              }
              checkAddress(index + 1);
            },
            this::fail);
      }
    }

    private void formCluster() {
      List<NodeDescription> nodes = roster.getNodes();
      if (isDecided) {
        throw CommandException.ofUnavailable("the cluster is being formed");
      } else if (nodes.size() < expectedNodeCount) {
        throw CommandException.ofUnavailable(
            nodes.size() + " of the " + expectedNodeCount + " expected nodes have joined");
      }
      isDecided = true;
      ClusterMetadata metadata =
          InitialPlacement.createMetadata(
              loop.getRandom().nextLong(1, Long.MAX_VALUE),
              nodes,
              partitionCount == 0
                  ? InitialPlacement.getDefaultPartitionCount(nodes.size())
                  : partitionCount,
              replicaCount);
      listener.onAdmitted(
          nodes.indexOf(services.self()) + 1,
          metadata,
          () -> reply.succeed(JoinProtocol.describeCluster(metadata, true)));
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
