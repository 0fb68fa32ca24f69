package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.BackupCalls;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Relays the opaque request of a BACKUP frame to a node, and its result to the client. */
final class BackupRelay {
  private BackupRelay() {}

  static void relayRequest(
      ClientRequest request, RequestServices services, ByteBuf body, Access access)
      throws InvalidRequestException {
    ErrorDetail refusal = access.checkCommand("backup");
    if (refusal != null) {
      throw new InvalidRequestException(refusal);
    }
    BackupRoute route = BackupRoute.read(body);
    byte[] call = Wire.readBytes(body);
    InvalidRequestException.readTaggedFields(body, Set.of());
    if (call.length > Limits.MAX_TRANSACTION_BYTES) {
      throw new InvalidRequestException(
          ErrorDetail.ofLimit(
              "backup request size in bytes", call.length, Limits.MAX_TRANSACTION_BYTES));
    }
    request.chargeBytes(call.length);
    Consumer<byte[]> onResult =
        result ->
            request.succeed(
                output -> Wire.writeBytes(Wire.reserveBytes(output, result.length), result));
    ClusterView cluster = services.context().cluster();
    BackupCalls calls = services.backupCalls();
    int partitionId = route.partitionId();
    int nodeId = route.nodeId();
    if (nodeId == BackupRoute.GATEWAY && partitionId < MessageTargets.CONTROLLER_GROUP) {
      calls.callNode(cluster.getLocalNodeId(), partitionId, call, onResult, request::fail);
    } else if (!cluster.getPartitions().containsId(partitionId)) {
      // The command continues with the ids of the current map.
      request.fail(
          ErrorDetail.of(ErrorCode.EXPIRED, "the cluster has no partition " + partitionId));
    } else if (nodeId == BackupRoute.LEADER) {
      calls.callLeader(partitionId, BackupCalls.CLIENT_CALL, call, onResult, request::fail);
    } else if (nodeId == cluster.getLeader(partitionId)
        || IntStream.of(cluster.getReplicaNodes(partitionId)).anyMatch(id -> id == nodeId)) {
      calls.callNode(nodeId, partitionId, call, onResult, request::fail);
    } else {
      request.fail(
          ErrorDetail.of(
              ErrorCode.EXPIRED, "partition " + partitionId + " has left node " + nodeId));
    }
  }
}
