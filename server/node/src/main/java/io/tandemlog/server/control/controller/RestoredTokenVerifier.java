package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.server.kernel.schema.TokenStateProto;
import io.tandemlog.server.kernel.security.TokenVersions;
import io.tandemlog.storage.KeyValueStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Decides whether the tokens on a restored disk may lack a revocation. The node accepts no token
 * until then.
 *
 * <p>A majority of the controller's members has stored each revocation. If a majority was not
 * restored, this node only needs their metadata. Otherwise it has the controller suspend all
 * tokens. See {@code journal/decisions/token-suspension.md}.
 */
public final class RestoredTokenVerifier {
  private static final MessageType<MessageType.Empty> QUERY =
      MessageType.ofEmpty(MessageId.TOKEN_STATE_QUERY, Lane.CONTROL);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ControlContext context;
  private final KeyValueStore store;
  private final TokenVersions tokenVersions;
  private final MetadataService metadata;
  private final ControllerService controller;
  private final MetadataFreshness freshness;
  private final Map<Integer, Answer> answersByNode = new TreeMap<>();
  private long nextRoundNanos;
  private boolean isVerified;

  private record Answer(long metadataVersion, boolean isUnverified) {
    static final MessageType<Answer> TYPE =
        MessageType.ofProto(
            MessageId.TOKEN_STATE,
            Lane.CONTROL,
            TokenStateProto.parser(),
            proto -> new Answer(proto.getMetadataVersion(), proto.getIsUnverified()),
            answer ->
                TokenStateProto.newBuilder()
                    .setMetadataVersion(answer.metadataVersion)
                    .setIsUnverified(answer.isUnverified)
                    .build());
  }

  public RestoredTokenVerifier(
      ControlContext context,
      NodeServices services,
      MetadataService metadata,
      ControllerService controller,
      MetadataFreshness freshness) {
    this.context = context;
    this.metadata = metadata;
    this.controller = controller;
    this.freshness = freshness;
    store = services.storage().getStore();
    tokenVersions = services.authenticator().getTokenVersions();
    isVerified = !tokenVersions.isUnverified();
    nextRoundNanos = context.getNanos();
    context.messenger().register(QUERY, (sourceId, _, _) -> sendAnswer(sourceId));
    context
        .messenger()
        .register(Answer.TYPE, (sourceId, _, answer) -> answersByNode.put(sourceId, answer));
  }

  /** Called periodically while this node serves. */
  public void onTick(IntPredicate isConnected) {
    if (isVerified || context.getNanos() - nextRoundNanos < 0) {
      return;
    }
    nextRoundNanos = context.getNanos() + INTERVAL_NANOS;
    ClusterMetadata stored = metadata.getMetadata();
    Placement members = stored.getPlacement(MessageTargets.CONTROLLER_GROUP);
    int maxMinoritySize = (members.target().size() - 1) / 2;
    long verifiedCount =
        countAnswers(
            members, answer -> !answer.isUnverified && answer.metadataVersion <= stored.version());
    long unverifiedCount =
        countAnswers(
            members, answer -> answer.isUnverified && answer.metadataVersion == stored.version());
    if (members.streamHosts().count() - verifiedCount <= maxMinoritySize) {
      clearMark();
      return;
    } else if (!stored.tokens().hasActiveTokens()) {
      freshness.checkFreshness(
          isFresh -> {
            if (isFresh && metadata.getLatestVersion() == stored.version()) {
              clearMark();
            }
          });
    } else if (unverifiedCount > maxMinoritySize) {
      context.counters().increment("security.token_suspension_requested");
      controller.sendRequest(ControllerRequests.SUSPEND_TOKENS, stored.version());
    }
    members
        .streamHosts()
        .filter(id -> id == context.nodeId() || isConnected.test(id))
        .forEach(id -> context.sendMessage(id, QUERY, MessageType.Empty.BODY));
  }

  private long countAnswers(Placement members, Predicate<Answer> filter) {
    return members
        .streamHosts()
        .mapToObj(answersByNode::get)
        .filter(answer -> answer != null && filter.test(answer))
        .count();
  }

  private void sendAnswer(int nodeId) {
    context.sendMessage(
        nodeId, Answer.TYPE, new Answer(metadata.getLatestVersion(), tokenVersions.isUnverified()));
  }

  private void clearMark() {
    if (!isVerified) {
      isVerified = true;
      context.writeToDisk(
          () -> {
            RestoreMark.TOKENS.clear(store);
            return true;
          },
          _ -> tokenVersions.setUnverified(false));
    }
  }
}
