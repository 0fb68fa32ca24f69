package io.tandemlog.server.control.admin;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.control.bootstrap.PeerAdmission;
import io.tandemlog.server.control.bootstrap.StartBarrier;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.kernel.AdminService;

/** A member's side of {@link JoinProtocol}, and of {@code init}. */
public record JoinCommands(
    NodeServices services,
    MetadataService metadata,
    ControllerService controller,
    StartBarrier barrier,
    PeerAdmission admission,
    InitReplies initReplies)
    implements CommandHandler {

  static boolean isJoinCommand(String command) {
    return command.equals("init") || command.startsWith("join.");
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    switch (command) {
      case "init", JoinProtocol.FORM -> initReplies.replyToInit(arguments, reply);
      case JoinProtocol.IDENTIFY -> reply.succeed(describeSelf().toString());
      case JoinProtocol.REGISTER -> reply.succeed(registerNode(arguments).toString());

      case JoinProtocol.GET_METADATA -> reply.succeed(describeCluster().toString());
      case JoinProtocol.NOTIFY_LOST ->
          reply.succeed(
              new JsonObject()
                  .put(JoinProtocol.WAS_RUNNING, admission.onLostNotice(arguments))
                  .toString());
      default -> throw CommandException.ofInvalid("unknown command \"" + command + "\"");
    }
  }

  private JsonObject describeSelf() {
    return JoinProtocol.encodeNode(services.self())
        .put(JoinProtocol.IS_MEMBER, true)
        .put(JoinProtocol.CLUSTER_ID, services.cluster().toString())
        .put(JoinProtocol.START_ID, services.startId())
        .put(JoinProtocol.METADATA_VERSION, metadata.getMetadata().version());
  }

  private JsonObject describeCluster() {
    return JoinProtocol.putMetadata(describeSelf(), metadata.getMetadata());
  }

  private JsonObject registerNode(JsonObject arguments) {
    NodeDescription node = JoinProtocol.decodeNode(arguments);
    ClusterIdentity statedCluster = JoinProtocol.getCluster(arguments);
    // A founder states no cluster. It can only fetch the id that init has assigned to its disk.
    boolean isFounder =
        !statedCluster.isKnown()
            && services.cluster().incarnationId() == ClusterIdentity.FIRST_INCARNATION;
    if (!isFounder && !statedCluster.equals(services.cluster())) {
      return describeSelf();
    }
    ClusterMetadata current = metadata.getMetadata();
    NodeRecord record = current.findNode(other -> other.diskId() == node.diskId());
    if (record == null) {
      if (!isFounder) {
        barrier.checkGrowth(services.self().address(), node.address());
        controller.requestAdmission(node);
      }
    } else if (!record.getAddress().equals(node.address())) {
      throw CommandException.ofInvalid(
          "the disk at %s is a copy of that of node %d at %s; start with an empty --data-dir"
              .formatted(node.address(), record.id(), record.getAddress()));
    } else {
      return describeCluster().put(JoinProtocol.NODE_ID, record.id());
    }
    return describeSelf();
  }
}
