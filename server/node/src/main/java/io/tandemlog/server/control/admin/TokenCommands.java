package io.tandemlog.server.control.admin;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReportScope;
import io.tandemlog.server.control.status.StatusCollector;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.security.Grant;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import io.tandemlog.server.kernel.security.TokenLifetime;
import io.tandemlog.server.kernel.security.TokenRecord;
import io.tandemlog.server.kernel.security.TokenTable;
import io.tandemlog.server.kernel.security.TokenVersions;
import io.tandemlog.server.kernel.security.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The administrative commands {@code token.create}, {@code token.revoke}, {@code token.confirm} and
 * {@code token.list}. The caller generates a token and sends only its hash, so creating one is
 * idempotent.
 */
public final class TokenCommands implements CommandHandler {
  static final String CREATE = "token.create";
  static final String REVOKE = "token.revoke";
  static final String CONFIRM = "token.confirm";
  static final String LIST = "token.list";

  private static final Pattern NAME_PATTERN = Pattern.compile("[\\w.@/-]{1,64}");
  private static final Pattern HASH_PATTERN = Pattern.compile("[0-9a-f]{64}");
  private static final String NOT_COMMITTED =
      "the controller has not confirmed the change of the token; it may have no leader";
  private static final int MAX_GRANT_COUNT = 64;
  private static final int MAX_FOLLOW_COUNT = 1_000_000_000;
  private static final String EXPIRES_IN = "expires_in_ms";
  private static final long MAX_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(36_500);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ControlContext context;
  private final TokenAuthenticator authenticator;
  private final MetadataService metadata;
  private final ControllerService controller;
  private final StatusCollector collector;

  public TokenCommands(
      ControlContext context,
      TokenAuthenticator authenticator,
      MetadataService metadata,
      ControllerService controller,
      StatusCollector collector) {
    this.context = context;
    this.authenticator = authenticator;
    this.metadata = metadata;
    this.controller = controller;
    this.collector = collector;
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    switch (command) {
      case CREATE -> {
        TokenRecord token = parseToken(arguments);
        new Change(_ -> token, arguments, reply).poll();
      }
      case REVOKE -> {
        String name = arguments.getString("name");
        new Change(table -> findToken(table, name).toRevoked(), arguments, reply).poll();
      }
      case CONFIRM ->
          collector.collectStatus(
              reply,
              status -> new TokenSuspension(controller).advanceConfirmation(status, arguments));
      default -> {
        List<JsonObject> tokens =
            metadata.getLatestMetadata().tokens().listNamedRecords().stream()
                .map(this::describeToken)
                .toList();
        reply.succeed(new JsonObject().put("tokens", tokens).toString());
      }
    }
  }

  private TokenRecord parseToken(JsonObject arguments) {
    if (authenticator.isOpen()) {
      throw CommandException.ofInvalid(
          "this node accepts every client, so a token would restrict nothing;"
              + " start the nodes with --secret-file");
    }
    String name = arguments.getString("name");
    String hash = arguments.getString("sha256");
    List<String> grants = arguments.getStrings("grants");
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw CommandException.ofInvalid(
          "\"name\" must have 1 to 64 letters, digits, '_', '.', '@', '/' or '-'");
    } else if (!HASH_PATTERN.matcher(hash).matches() || hash.equals(Tokens.hashToken(""))) {
      throw CommandException.ofInvalid(
          "\"sha256\" must be the hash of a token, as 64 lowercase hexadecimal digits");
    } else if (grants.isEmpty() || grants.size() > MAX_GRANT_COUNT) {
      throw CommandException.ofInvalid(
          "\"grants\" has %d elements, expected 1 to %d".formatted(grants.size(), MAX_GRANT_COUNT));
    }

    try {
      return new TokenRecord(
          name,
          0,
          hash,
          TokenRecord.createSalt(context.loop().getRandom()),
          /* isRevoked= */ false,
          /* isSuspended= */ false,
          grants.stream().map(Grant::parse).toList(),
          arguments.getInt("max_connections", 0, 1, Integer.MAX_VALUE),
          arguments.getInt("max_follows", Limits.MAX_FOLLOWS_PER_CONNECTION, 1, MAX_FOLLOW_COUNT),
          parseLifetime(arguments));
    } catch (IllegalArgumentException e) {
      throw CommandException.ofInvalid(String.valueOf(e.getMessage()));
    }
  }

  private TokenLifetime parseLifetime(JsonObject arguments) {
    long nowMicros = authenticator.getTokenVersions().readClusterMicros();
    if (arguments.get(EXPIRES_IN) == null) {
      return new TokenLifetime(nowMicros, 0);
    }
    long millis = arguments.getLong(EXPIRES_IN);
    if (millis < 1 || millis > MAX_LIFETIME_MILLIS) {
      throw CommandException.ofInvalid(
          "\"%s\" is %d, expected 1 to %d".formatted(EXPIRES_IN, millis, MAX_LIFETIME_MILLIS));
    }
    TokenLifetime lifetime = new TokenLifetime(nowMicros, TimeUnit.MILLISECONDS.toMicros(millis));
    if (nowMicros == TokenVersions.UNKNOWN_TIME
        || authenticator.getTokenVersions().mayHaveEnded(lifetime)) {
      throw CommandException.ofUnavailable(
          "this node has not confirmed the cluster time yet, or that time may be further behind the"
              + " wall clocks than the token's lifetime");
    }
    return lifetime;
  }

  private static TokenRecord findToken(TokenTable table, String name) {
    TokenRecord token = table.records().get(name);
    if (token == null) {
      // The argument is not repeated, because it may be the token itself.
      throw CommandException.ofInvalid("no token has this name");
    }
    return token;
  }

  private JsonObject describeToken(TokenRecord token) {
    JsonObject json = new JsonObject().put("name", token.name()).put("revoked", token.isRevoked());
    TokenLifetime lifetime = token.lifetime();
    if (lifetime.isLimited()) {
      json.put("expires_at_micros", lifetime.getExpiryMicros())
          .put(
              "expired",
              lifetime.isExpiredAt(authenticator.getTokenVersions().readClusterMicros()));
    }
    return token.isRevoked()
        ? json
        : json.put("suspended", token.isSuspended())
            .put("grants", token.grants())
            .put(
                "max_connections",
                token.maxConnectionCount() == 0 ? null : token.maxConnectionCount())
            .put("max_follows", token.maxFollowCount());
  }

  /** Repeats a request to the controller, until every reachable node has stored its effect. */
  private final class Change {
    private final Function<TokenTable, TokenRecord> planner;
    private final JsonObject arguments;
    private final AdminService.Reply reply;
    private final long deadlineNanos = context.getNanos() + TIMEOUT_NANOS;

    Change(
        Function<TokenTable, TokenRecord> planner, JsonObject arguments, AdminService.Reply reply) {
      this.arguments = arguments;
      this.planner = planner;
      this.reply = reply;
    }

    void poll() {
      collector.collectStatus(
          reply,
          ReportScope.BASIC,
          () -> {
            boolean isLate = context.getNanos() - deadlineNanos >= 0;
            return status -> advanceChange(status, isLate);
          });
    }

    private Action advanceChange(ClusterStatus status, boolean isLate) {
      ClusterMetadata current = status.getMetadata();
      NodeReport leader = status.getReport(status.getLeader(MessageTargets.CONTROLLER_GROUP));
      // A stale copy could show a name as revoked although it has a new token.
      if (leader != null && leader.metadataVersion() <= current.version()) {
        TokenRecord change = planner.apply(current.tokens());
        if (!current.tokens().contains(change)) {
          String conflict = current.tokens().findConflict(change);
          if (conflict != null) {
            throw CommandException.ofInvalid(conflict);
          } else if (!change.isRevoked()) {
            TokenSuspension.checkTokensVerified(status);
          }
          return _ -> {
            if (checkBaseVersion(current.tokens(), change)) {
              controller.requestTokenChange(change.withVersion(current.version()));
              scheduleNextPoll(isLate, NOT_COMMITTED);
            }
          };
        }
        TokenRecord token = findToken(current.tokens(), change.name());
        List<Integer> groupIds =
            token.isRevoked()
                ? RevocationQuorums.findUnconfirmedGroups(status, token.version())
                : List.of();
        if (!groupIds.isEmpty()) {
          return _ -> scheduleNextPoll(isLate, describeUnconfirmedGroups(groupIds));
        }
        JsonObject result = describeIfDistributed(status, token, isLate);
        if (result != null) {
          return Action.ofResult(result);
        }
      }
      return _ -> scheduleNextPoll(isLate, NOT_COMMITTED);
    }

    private static String describeUnconfirmedGroups(List<Integer> groupIds) {
      List<Integer> partitionIds =
          groupIds.stream().filter(id -> id != MessageTargets.CONTROLLER_GROUP).toList();
      return "the revocation is committed, but no leader with a majority of replicas has stored it for "
          + (partitionIds.isEmpty()
              ? "the controller"
              : ProblemList.formatIds("partition", partitionIds))
          + ", so nodes that do not answer may still accept the token";
    }

    private void scheduleNextPoll(boolean isLate, String timeoutMessage) {
      if (isLate) {
        throw CommandException.ofUnavailable(timeoutMessage);
      }
      context.loop().schedule(POLL_NANOS, () -> CommandException.runStep(reply, this::poll));
    }

    /**
     * A delayed command must not undo a later one for the same name. Replies if it returns false.
     */
    private boolean checkBaseVersion(TokenTable table, TokenRecord change) {
      long baseVersion = arguments.getBaseVersion();
      long nameVersion = table.getNameVersion(change.name());
      if (baseVersion == nameVersion) {
        return true;
      } else if (baseVersion != 0 && table.records().containsKey(change.name())) {
        throw CommandException.ofInvalid("token \"" + change.name() + "\" was replaced meanwhile");
      }
      reply.requestRepeat(arguments.put(AdminService.BASE_VERSION, nameVersion).toString());
      return false;
    }

    private @Nullable JsonObject describeIfDistributed(
        ClusterStatus status, TokenRecord token, boolean isLate) {
      ClusterMetadata current = status.getMetadata();

      List<Integer> unconfirmedIds = new ArrayList<>();
      for (int nodeId : current.nodes().keySet()) {
        NodeReport report = status.getReport(nodeId);
        if (!current.isRetired(nodeId)
            && !RevocationQuorums.hasStoredVersion(status, nodeId, token.version())) {
          if (report != null
              && !isLate
              && (report.metadataVersion() < token.version()
                  || !report.disk().equals(NodeReport.DISK_STALLED))) {
            return null;
          }
          unconfirmedIds.add(nodeId);
        }
      }
      return describeToken(token).put("unconfirmed_nodes", unconfirmedIds);
    }
  }
}
