package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.StatusDocument;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour of a member whose address has changed without {@code disk set-cluster}. It may be a
 * copy, so it opens no session and stores nothing until each of its groups has a majority of
 * running members without it. Nodes behind this barrier do not count, so copies that start together
 * never replace a majority. See {@code journal/decisions/unconfirmed-moves.md}.
 */
public final class MovedNodeBarrier implements CommandHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MovedNodeBarrier.class);
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The consecutive rounds with a majority in which the original of a copy can still answer. */
  private static final int REQUIRED_ROUND_COUNT = 3;

  /** The argument of {@link JoinProtocol#IDENTIFY} that a node behind this barrier answers. */
  private static final String INCLUDES_MOVED = "includes_moved";

  private final NodeServices services;
  private final NodeLoop loop;
  private final ClusterBinding binding;
  private final Runnable onPassed;
  private final Set<String> pendingAddresses = new HashSet<>();

  /** By address, the node of this cluster that has answered the last call. */
  private final Map<String, Answer> answers = new HashMap<>();

  /** By join address, the other cluster whose node has answered the last call. */
  private final SortedMap<String, ClusterIdentity> foreignClusters = new TreeMap<>();

  /** The newest metadata of the disk and of the members that have answered. */
  private ClusterMetadata metadata;

  private int successfulRoundCount;
  private boolean hasLoggedWait;

  /** Where a member with this node's disk has answered. This process then never starts. */
  private @Nullable String originalAddress;

  private record Answer(long diskId, boolean isMember) {}

  public MovedNodeBarrier(NodeServices services, ClusterBinding binding, Runnable onPassed) {
    this.services = services;
    this.binding = binding;
    this.onPassed = onPassed;
    loop = services.getControlLoop();
    metadata = binding.metadata();
  }

  public void start() {
    LOGGER.info(
        "Node {} last ran at {}; asking its members before it starts at {}",
        binding.nodeId(),
        binding.getLastAddress(),
        services.self().address());
    startRound();
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    Problem problem = describeWait();
    if (command.equals("status")) {
      reply.succeed(
          StatusDocument.describePendingNodes(List.of(services.self()), problem).toString());
    } else if (command.equals(JoinProtocol.IDENTIFY) && arguments.getBoolean(INCLUDES_MOVED)) {
      reply.succeed(
          JoinProtocol.encodeNode(services.self())
              .put(JoinProtocol.CLUSTER_ID, services.cluster().toString())
              .toString());
    } else {
      // With this code a client tries its other servers, instead of retrying here.
      throw new CommandException(
          ErrorCode.NOT_INITIALIZED, problem.cause() + "; " + problem.nextStep());
    }
  }

  private void startRound() {
    Stream.of(
            Stream.of(binding.getLastAddress()),
            services.joinAddresses().stream(),
            streamOwnGroups()
                .flatMap(group -> listHosts(group).stream())
                .map(NodeRecord::getAddress),
            followFormerAddresses().stream())
        .flatMap(addresses -> addresses)
        .filter(address -> !address.equals(services.self().address()))
        .distinct()
        .toList()
        .forEach(address -> startCall(address, JoinProtocol.IDENTIFY, this::onIdentified));
    loop.schedule(ROUND_NANOS, this::finishRound);
  }

  private void finishRound() {
    if (originalAddress != null) {
      return;
    }
    boolean mayStart =
        listAwaitedIds().isEmpty() || followFormerAddresses().contains(services.self().address());
    successfulRoundCount = mayStart ? successfulRoundCount + 1 : 0;
    if (successfulRoundCount == REQUIRED_ROUND_COUNT) {
      onPassed.run();
      return;
    }
    if (!mayStart && !hasLoggedWait) {
      hasLoggedWait = true;
      Problem wait = describeWait();
      LOGGER.warn("Not serving yet, because {}; {}", wait.cause(), wait.nextStep());
    }
    startRound();
  }

  private void startCall(String address, String command, BiConsumer<String, JsonObject> onResult) {
    if (!pendingAddresses.add(address)) {
      return;
    }
    Consumer<JsonObject> onAnswer =
        result -> {
          pendingAddresses.remove(address);
          foreignClusters.remove(address);
          ClusterIdentity cluster = JoinProtocol.getCluster(result);
          if (cluster.equals(services.cluster())) {
            onResult.accept(address, result);
            return;
          }
          answers.remove(address);
          if (cluster.isKnown() && services.joinAddresses().contains(address)) {
            foreignClusters.put(address, cluster);
          }
        };
    AdminCall.startCall(
        services,
        address,
        command,
        new JsonObject().put(INCLUDES_MOVED, true),
        onAnswer,
        _ -> {
          pendingAddresses.remove(address);
          foreignClusters.remove(address);
          answers.remove(address);
        });
  }

  private void onIdentified(String address, JsonObject result) {
    Answer answer =
        new Answer(
            JoinProtocol.decodeNode(result).diskId(), result.getBoolean(JoinProtocol.IS_MEMBER));
    answers.put(address, answer);
    if (!answer.isMember()
        || originalAddress != null
        || successfulRoundCount == REQUIRED_ROUND_COUNT) {
      return;
    }
    if (answer.diskId() == services.self().diskId()) {
      originalAddress = address;
      services.counters().getFirst().increment("cluster.self_excluded");
      Problem problem = describeWait();
      LOGGER.error("Not starting, because {}; {}", problem.cause(), problem.nextStep());
    } else if (result.getLong(JoinProtocol.METADATA_VERSION) > metadata.version()) {
      startCall(address, JoinProtocol.GET_METADATA, (_, fetched) -> onMetadataFetched(fetched));
    }
  }

  private void onMetadataFetched(JsonObject result) {
    ClusterMetadata fetched = JoinProtocol.decodeMetadata(result);
    if (fetched.version() > metadata.version()) {
      metadata = fetched;
    }
  }

  private Stream<Placement> streamOwnGroups() {
    return metadata.placements().stream().filter(group -> group.isHostedBy(binding.nodeId()));
  }

  /** Returns this node, and the other hosts of {@code group} that are not lost. */
  private List<NodeRecord> listHosts(Placement group) {
    return group
        .streamHosts()
        .filter(nodeId -> nodeId == binding.nodeId() || !metadata.isLost(nodeId))
        .mapToObj(metadata::getNode)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the silent members of each group that has no majority without this node. */
  private SortedSet<Integer> listAwaitedIds() {
    SortedSet<Integer> awaitedIds = new TreeSet<>();
    for (Placement group : streamOwnGroups().toList()) {
      List<NodeRecord> hosts = listHosts(group);
      List<Integer> silentIds =
          hosts.stream()
              .filter(node -> !answers.containsValue(new Answer(node.description().diskId(), true)))
              .map(NodeRecord::id)
              .filter(nodeId -> nodeId != binding.nodeId())
              .toList();
      if (2 * (silentIds.size() + 1) >= hosts.size()) {
        awaitedIds.addAll(silentIds);
      }
    }
    return awaitedIds;
  }

  /**
   * Returns this node's former address, the former address of the node that now answers there, and
   * so on. If this node's new address is among them, these nodes have exchanged their addresses, so
   * no original has one left.
   */
  private List<String> followFormerAddresses() {
    List<String> addresses = new ArrayList<>();
    String address = binding.getLastAddress();
    while (address != null && !addresses.contains(address)) {
      addresses.add(address);
      Answer answer = answers.get(address);
      NodeRecord successor =
          answer == null
              ? null
              : binding.metadata().findNode(node -> node.diskId() == answer.diskId());
      address = successor == null ? null : successor.getAddress();
    }
    return addresses;
  }

  private Problem describeWait() {
    if (originalAddress != null) {
      return PeerAdmission.describeDuplicate(binding.nodeId(), "at " + originalAddress);
    }
    SortedSet<Integer> awaitedIds = listAwaitedIds();
    if (!awaitedIds.isEmpty() && !foreignClusters.isEmpty()) {
      String address = foreignClusters.firstKey();
      return MemberSearch.describeOtherCluster(
          address + " belongs to cluster " + foreignClusters.get(address));
    }
    return Problem.ofUnavailable(
        "node %d last ran at %s, and cannot be told from a copy until %s"
            .formatted(
                binding.nodeId(),
                binding.getLastAddress(),
                awaitedIds.isEmpty()
                    ? "that address has stayed silent"
                    : "the nodes " + awaitedIds + " run"),
        "start the other nodes. If several have moved or this is a copy, stop them and run \"tandem disk set-cluster\" for each, with --cluster-id %s for a move, or \"new\" for the first of a copy"
            .formatted(services.cluster()));
  }
}
