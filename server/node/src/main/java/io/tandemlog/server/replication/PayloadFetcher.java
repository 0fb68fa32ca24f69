package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.wire.RepairReply;
import io.tandemlog.server.replication.wire.RepairRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link Replica#fetchPayload}. Each request replaces the previous one. */
final class PayloadFetcher {
  private final HostServices host;
  private final GroupState state;
  private boolean isLookingUp;
  private @Nullable Request request;

  private record Request(EntryId entryId, int offset, int length, Consumer<ByteBuf> consumer) {}

  PayloadFetcher(HostServices host, GroupState state) {
    this.host = host;
    this.state = state;
  }

  void fetchPayload(int nodeId, long position, int length, Consumer<ByteBuf> consumer) {
    if (isLookingUp) {
      return;
    }
    isLookingUp = true;
    host.loop.runBlocking(
        Priority.CATCH_UP,
        () -> ReplicationTables.findLocation(host.store, state.groupId, position),
        location -> {
          isLookingUp = false;
          long index = location.getFirstIndex();
          if (index > state.raftLog.getBaseIndex() && index <= state.appliedIndex) {
            EntryId id = new EntryId(state.raftLog.getTerm(index), index);
            request =
                new Request(id, (int) (position - location.getPosition(index)), length, consumer);
            new RepairRequest(id, index).send(host.messenger, nodeId, state.groupId);
          }
        });
  }

  void onReply(RepairReply reply) {
    Request answered = request;
    if (answered == null
        || !answered.entryId.equals(reply.missingEntry())
        || !reply.entries().isReadable()) {
      return;
    }
    request = null;
    ByteBuf entries = reply.entries().duplicate();
    if (Wire.readLength(entries) >= answered.offset + answered.length) {
      answered.consumer.accept(entries.skipBytes(answered.offset).readSlice(answered.length));
    }
  }
}
