package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.DataMessages;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.replication.Replica;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a damaged record with another replica's copy. Each failed read of it tries again. */
public final class RecordRepair {
  private static final int MAX_CONCURRENT_REPAIRS = 64;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordRepair.class);

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final Set<Address> inProgress = new HashSet<>();

  private record Address(StreamName name, long offset) {}

  public RecordRepair(LoopContext context, UpstreamRequests upstream) {
    this.context = context;
    this.upstream = upstream;
  }

  public void repair(Replica replica, StreamName name, long offset) {
    int[] peers = replica.getPeerVoters();
    Address address = new Address(name, offset);
    if (inProgress.size() >= MAX_CONCURRENT_REPAIRS || !inProgress.add(address)) {
      return;
    }
    LOGGER.warn(
        "Offset {} of stream \"{}\" is unreadable here; asking {} other replicas",
        offset,
        name,
        peers.length);
    context.counters().increment("record.damaged");
    UpstreamRequest fetch =
        new UpstreamRequest(replica.getGroupId(), DataMessages.FETCH) {
          @Override
          protected void writeBody(ByteBuf output) {
            name.writeName(output);
            Wire.writeVarint(output, offset);
            Wire.writeVarint(output, 1);
            Wire.writeVarint(output, 2 * Limits.MAX_RECORD_DATA_BYTES);
          }

          @Override
          protected void onResult(ByteBuf result) {
            storeCopy(replica, address, result);
          }
        };
    if (peers.length > 0) {
      upstream.submitTo(peers[context.loop().getRandom().nextInt(peers.length)], fetch);
    }
    context
        .loop()
        .schedule(
            TIMEOUT_NANOS,
            () -> {
              upstream.cancel(fetch);
              inProgress.remove(address);
            });
  }

  private void storeCopy(Replica replica, Address address, ByteBuf result) {
    // A record that is still in the recent index can be repaired once a checkpoint has stored it.
    // If the peer has trimmed the record, the checkpoint stores the trim here too.
    replica.requestCheckpoint();
    Wire.readVarint(result);
    Wire.readVarint(result);
    if (!result.skipBytes(1).isReadable()) {
      return;
    }
    ByteBuf record = result.readSlice(Wire.readLength(result.skipBytes(Long.BYTES)));
    RecordMover mover = new RecordMover(context, replica.getGroupId());
    if (StoredRecord.isIntact(record, 0, record.readableBytes())
        && mover.appendCopy(address.name, address.offset, RecordMover.ANY_POSITION, record)) {
      mover.commit(() -> context.counters().increment("record.repaired"));
    }
  }
}
