package io.tandemlog.server.control.admin;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.StatusEvaluator;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.security.TokenRecord;
import io.tandemlog.server.kernel.security.TokenTable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Suspends the tokens before the controller gives up log entries, and executes {@code
 * token.confirm}.
 */
record TokenSuspension(ControllerService controller) {
  /**
   * Returns {@code lossyStep} once no token is active, and until then an action that suspends all
   * and makes the caller repeat its command. A group that is recovered in the same step thus never
   * serves a token whose revocation was lost.
   */
  StatusEvaluator.Action suspendBefore(ClusterStatus status, StatusEvaluator.Action lossyStep) {
    ClusterMetadata metadata = status.getMetadata();
    if (!metadata.tokens().hasActiveTokens() && status.isMetadataCurrent()) {
      return lossyStep;
    }
    MetadataEditor editor = new MetadataEditor(metadata);
    editor.suspendTokens();
    return reply -> {
      if (!status.isMetadataCurrent()
          || controller.getKnownMetadata().version() != metadata.version()) {
        throw CommandException.ofUnavailable("this node is fetching newer metadata");
      } else if (reply.getAccess().isToken()) {
        throw new CommandException(
            ErrorCode.PERMISSION_DENIED,
            "a recovery of the controller suspends all tokens; use --secret-file");
      }
      controller.publishRecovery(editor.getResult());
      throw CommandException.ofUnavailable("the nodes are suspending all tokens");
    };
  }

  /**
   * Returns the next step of {@code token.confirm}. The caller repeats it while it fails retryably.
   */
  StatusEvaluator.Action advanceConfirmation(ClusterStatus status, JsonObject arguments) {
    Set<String> names =
        new TreeSet<>(arguments.get("names") == null ? List.of() : arguments.getStrings("names"));
    if (names.isEmpty() != arguments.getBoolean("all")) {
      throw CommandException.ofInvalid("expected either \"names\" or \"all\"");
    }
    ClusterMetadata metadata = status.getMetadata();
    if (status.getLeader(MessageTargets.CONTROLLER_GROUP) == ClusterView.NO_NODE) {
      throw CommandException.ofUnavailable("the controller has no leader");
    } else if (!status.isMetadataCurrent()) {
      throw CommandException.ofUnavailable("this node is fetching newer metadata");
    }
    checkTokensVerified(status);
    List<TokenRecord> tokens = selectTokens(metadata.tokens(), names);
    long suspensionVersion = findHighestVersion(tokens.stream().filter(TokenRecord::isSuspended));
    if (suspensionVersion == 0) {
      return describeIfDistributed(status, tokens);
    } else if (arguments.getBaseVersion() == 0) {
      String repeatedArguments =
          arguments.put(AdminService.BASE_VERSION, suspensionVersion).toString();
      return reply -> reply.requestRepeat(repeatedArguments);
    } else if (arguments.getBaseVersion() < suspensionVersion) {
      throw CommandException.ofInvalid(
          "the tokens were suspended again meanwhile; check them, and repeat the command");
    }
    return _ -> {
      controller.requestTokenConfirmation(names, metadata.version());
      throw CommandException.ofUnavailable("the controller has not recorded the change yet");
    };
  }

  /** Throws while a suspension may still follow from a restore, because it would undo a change. */
  static void checkTokensVerified(ClusterStatus status) {
    List<Integer> nodeIds = status.findNodesWithUnverifiedTokens();
    if (!nodeIds.isEmpty()) {
      throw CommandException.ofUnavailable(
          "the restored tokens of "
              + ProblemList.formatIds("node", nodeIds)
              + " are not verified yet; start the controller's members");
    }
  }

  private static List<TokenRecord> selectTokens(TokenTable table, Set<String> names) {
    List<TokenRecord> tokens =
        table.records().values().stream()
            .filter(
                token -> !token.isRevoked() && (names.isEmpty() || names.contains(token.name())))
            .toList();
    if (tokens.size() < names.size()) {
      // The argument is not repeated, because it may be a token itself.
      throw CommandException.ofInvalid("a name is unknown or revoked; see \"tandem token list\"");
    }
    return tokens;
  }

  private static StatusEvaluator.Action describeIfDistributed(
      ClusterStatus status, List<TokenRecord> tokens) {
    long version = findHighestVersion(tokens.stream());
    for (int nodeId : status.getMetadata().nodes().keySet()) {
      NodeReport report = status.getReport(nodeId);
      if (report != null && report.metadataVersion() < version) {
        throw CommandException.ofUnavailable(
            "node " + nodeId + " has not received the confirmation yet");
      }
    }
    return StatusEvaluator.Action.ofResult(
        new JsonObject().put("active", tokens.stream().map(TokenRecord::name).toList()));
  }

  private static long findHighestVersion(Stream<TokenRecord> tokens) {
    return tokens.mapToLong(TokenRecord::version).max().orElse(0);
  }
}
