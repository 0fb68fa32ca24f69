package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.status.StatusDocument;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour of an empty node that has a cluster id. It registers at its join addresses, and at
 * the members that dial it, until that cluster admits it. It takes no part in {@code init}.
 */
public final class ClusterJoiner implements CommandHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final long CALL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeServices services;
  private final NodeLoop loop;
  private final AdmissionListener listener;
  private final ContactQueue contacts;

  /** By address, why the last call did not end in an admission. */
  private final Map<String, String> obstacles = new TreeMap<>();

  private boolean isAdmitted;

  public ClusterJoiner(NodeServices services, AdmissionListener listener) {
    this.services = services;
    this.listener = listener;
    loop = services.getControlLoop();
    contacts = new ContactQueue(services);
  }

  public void start() {
    LOGGER.info(
        "This node has an empty disk; waiting for admission to cluster {}", services.cluster());
    runRound();
  }

  /** Adds the address of a member, which may belong to any cluster. */
  public void onMemberSeen(String address) {
    contacts.addAddress(address);
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    if (isAdmitted) {
      throw CommandException.ofUnavailable("this node is joining its cluster");
    }
    switch (command) {
      case JoinProtocol.IDENTIFY, JoinProtocol.REGISTER -> reply.succeed(describeSelf().toString());
      case "status" ->
          reply.succeed(
              StatusDocument.describePendingNodes(List.of(services.self()), describeWait())
                  .toString());
      // With this code a client tries its other servers, instead of retrying here.
      default ->
          throw new CommandException(
              ErrorCode.NOT_INITIALIZED,
              "command \"%s\" needs a member, and this node has an empty disk and may only join the existing cluster %s; \"tandem status\" says why it waits"
                  .formatted(command, services.cluster()));
    }
  }

  private JsonObject describeSelf() {
    return JoinProtocol.encodeNode(services.self())
        .put(JoinProtocol.CLUSTER_ID, services.cluster().toString());
  }

  private Problem describeWait() {
    return Problem.ofUnavailable(
        "this node has an empty disk, and waits for admission to the existing cluster "
            + services.cluster()
            + obstacles.values().stream().map(text -> "; " + text).collect(Collectors.joining()),
        "start that cluster's members, and check --join and --cluster-id");
  }

  private void runRound() {
    if (isAdmitted) {
      return;
    }
    // The moves that follow an admission give this node votes and leaderships at once.
    String address = services.isWarmingUp().getAsBoolean() ? null : contacts.takeAddress();
    if (address != null) {
      AdminCall.startCall(
          services,
          address,
          JoinProtocol.REGISTER,
          describeSelf(),
          answer -> onAnswer(address, answer),
          error -> finishCall(address, "the call to " + address + " failed: " + error.message()));
    }
    loop.schedule(
        loop.getRandom().nextLong(CALL_INTERVAL_NANOS * 3 / 4, CALL_INTERVAL_NANOS),
        this::runRound);
  }

  private void onAnswer(String address, JsonObject answer) {
    ClusterIdentity cluster = JoinProtocol.getCluster(answer);
    int nodeId = JoinProtocol.getAssignedId(answer);
    if (!answer.getBoolean(JoinProtocol.IS_MEMBER)) {
      finishCall(address, address + " is no member");
    } else if (!cluster.equals(services.cluster())) {
      finishCall(address, address + " belongs to cluster " + cluster);
    } else if (nodeId == ClusterView.NO_NODE) {
      finishCall(address, "the member at " + address + " has asked its controller");
    } else if (!isAdmitted) {
      ClusterMetadata metadata = JoinProtocol.decodeMetadata(answer);
      isAdmitted = true;
      listener.onAdmitted(nodeId, metadata, _ -> {});
    }
  }

  private void finishCall(String address, String obstacle) {
    if (!obstacle.equals(obstacles.put(address, obstacle)) && !isAdmitted) {
      LOGGER.info("Not admitted yet: {}", obstacle);
    }
    contacts.returnAddress(address);
  }
}
