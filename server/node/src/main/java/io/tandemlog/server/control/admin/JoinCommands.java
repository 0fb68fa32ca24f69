package io.tandemlog.server.control.admin;

import io.tandemlog.server.control.bootstrap.IncarnationService;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.control.bootstrap.MemberSearch;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.kernel.AdminService;
import java.util.List;

/** A member's side of {@link JoinProtocol}, and of {@code init}. */
public record JoinCommands(
    NodeDescription self,
    List<String> joinAddresses,
    MetadataService metadata,
    ControllerService controller,
    IncarnationService incarnation,
    MemberSearch search,
    InitReplies initReplies)
    implements CommandHandler {

  static boolean isJoinCommand(String command) {
    return command.equals("init") || command.startsWith("join.");
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    switch (command) {
      case "init", JoinProtocol.FORM -> initReplies.replyToInit(arguments, false, reply);
      case JoinProtocol.FINISH_INIT -> initReplies.replyToInit(arguments, true, reply);
      case JoinProtocol.IDENTIFY -> reply.succeed(encodeAnswer(describeSelf(), arguments));
      case JoinProtocol.REGISTER -> reply.succeed(encodeAnswer(registerNode(arguments), arguments));
      case JoinProtocol.SEARCH -> reply.succeed(search.answerSearch(arguments).toString());
      case JoinProtocol.GET_METADATA -> reply.succeed(describeCluster().toString());
      default -> throw CommandException.ofInvalid("unknown command \"" + command + "\"");
    }
  }

  private JsonObject describeSelf() {
    return JoinProtocol.encodeNode(self)
        .put(JoinProtocol.IS_MEMBER, true)
        .put(JoinProtocol.JOIN_ADDRESSES, joinAddresses)
        .put(JoinProtocol.CLUSTER_ID, metadata.getMetadata().clusterId())
        .put(JoinProtocol.INCARNATION_ID, incarnation.getStoredId())
        .put(JoinProtocol.METADATA_VERSION, metadata.getMetadata().version());
  }

  /** Adds what an empty caller needs to choose its cluster, if {@code arguments} describe one. */
  private String encodeAnswer(JsonObject answer, JsonObject arguments) {
    if (arguments.get(JoinProtocol.ADDRESS) instanceof String address) {
      answer.put(
          JoinProtocol.HAS_MEMBER_AT_CALLER, metadata.getMetadata().findNodeAt(address) != null);
    }
    return answer.toString();
  }

  private JsonObject describeCluster() {
    return JoinProtocol.putMetadata(describeSelf(), metadata.getMetadata());
  }

  private JsonObject registerNode(JsonObject arguments) {
    NodeDescription node = JoinProtocol.decodeNode(arguments);
    if (incarnation.isWaiting()) {
      return describeSelf();
    }
    if (arguments.get(JoinProtocol.JOIN_ADDRESSES) != null) {
      incarnation.checkJoinAddresses(
          node.address(), arguments.getStrings(JoinProtocol.JOIN_ADDRESSES));
    }
    ClusterMetadata current = metadata.getMetadata();
    NodeRecord record = current.findNode(other -> other.diskId() == node.diskId());
    if (record == null) {
      if (arguments.getLong(JoinProtocol.CLUSTER_ID) == current.clusterId()) {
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
