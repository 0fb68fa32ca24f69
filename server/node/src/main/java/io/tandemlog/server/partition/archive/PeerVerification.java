package io.tandemlog.server.partition.archive;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.replication.api.Replica;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One round in which a leader asks the other voters to verify an object that it has verified
 * itself. It succeeds once they form a majority. It needs format level 2.
 */
final class PeerVerification {
  /** The body has no extents. The result is the id of the node that has verified the object. */
  static final RequestType<ArchiveUpload, Integer> REQUEST =
      RequestType.of(
          MessageId.ARCHIVE_VERIFICATION,
          input -> Protos.parse(ArchiveUpload.parser(), Wire.readBytes(input), 0),
          (upload, output) -> Wire.writeBytes(output, upload.toByteArray()),
          Wire::readVarintAsInt,
          (nodeId, output) -> Wire.writeVarint(output, nodeId));

  private final ArchiveService service;
  private final ArchiveUpload body;
  private final Consumer<Boolean> onFinished;
  private final Set<Integer> unconfirmedPeerIds = new HashSet<>();
  private final Set<Query> unansweredQueries = new LinkedHashSet<>();
  private int lackingCount;
  private boolean isFinished;

  private PeerVerification(
      ArchiveService service, ArchiveUpload upload, Consumer<Boolean> onFinished) {
    this.service = service;
    this.onFinished = onFinished;
    body = upload.toBuilder().clearExtents().build();
  }

  static void startRound(
      ArchiveService service, Replica replica, ArchiveUpload upload, Consumer<Boolean> onFinished) {
    new PeerVerification(service, upload, onFinished).askPeers(replica);
  }

  static void answerRequest(
      ArchiveService service, RequestResponder<Integer> responder, ArchiveUpload upload) {
    service.verifier.verifyObject(
        upload,
        () -> responder.sendResult(Lane.DELIVERY, service.context.cluster().getLocalNodeId()),
        failure ->
            responder.sendError(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage())));
  }

  private void askPeers(Replica replica) {
    int[] peerIds = replica.getPeerVoters();
    lackingCount = (peerIds.length + 1) / 2;
    for (int peerId : peerIds) {
      unconfirmedPeerIds.add(peerId);
      if (service.context.cluster().isPeerAlive(peerId)) {
        Query query = new Query(replica.getGroupId());
        unansweredQueries.add(query);
        service.upstream.submitTo(peerId, query);
      }
    }
    service.context.loop().schedule(service.getSweepIntervalNanos(), this::finishRound);
    finishIfDecided();
  }

  private void finishIfDecided() {
    if (lackingCount == 0 || unansweredQueries.size() < lackingCount) {
      finishRound();
    }
  }

  private void finishRound() {
    if (!isFinished) {
      isFinished = true;
      unansweredQueries.forEach(service.upstream::cancel);
      onFinished.accept(lackingCount == 0);
    }
  }

  private final class Query extends UpstreamRequest<ArchiveUpload, Integer> {
    Query(int partitionId) {
      super(partitionId, REQUEST);
    }

    @Override
    protected ArchiveUpload createBody() {
      return body;
    }

    /** A repeated request goes to the leader, whose own answer must not count. */
    @Override
    protected void onResult(Integer nodeId) {
      lackingCount -= unconfirmedPeerIds.remove(nodeId) ? 1 : 0;
      unansweredQueries.remove(this);
      finishIfDecided();
    }

    @Override
    protected boolean tryHandleRefusal(ErrorDetail error) {
      service.upstream.cancel(this);
      unansweredQueries.remove(this);
      finishIfDecided();
      return true;
    }
  }
}
