package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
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

  /**
   * The attempts of the last {@link #TIMEOUT_NANOS}, which a failing read must not repeat at once.
   */
  private final Set<Address> recentAttempts = new HashSet<>();

  private record Address(StreamName name, long offset) {}

  /** Ends at its timeout or when its copy is stored, whichever comes first. */
  private final class RepairAttempt {
    final Address address;
    private final Runnable onFinished;
    private boolean isFinished;

    RepairAttempt(Address address, Runnable onFinished) {
      this.address = address;
      this.onFinished = onFinished;
    }

    void finish() {
      if (!isFinished) {
        isFinished = true;
        inProgress.remove(address);
        onFinished.run();
      }
    }
  }

  public RecordRepair(LoopContext context, UpstreamRequests upstream) {
    this.context = context;
    this.upstream = upstream;
  }

  /** Runs {@code onFinished} once the copy is stored, or the attempt has failed. */
  public void repair(Replica replica, StreamName name, long offset, Runnable onFinished) {
    int[] peers = replica.getPeerVoters();
    Address address = new Address(name, offset);
    if (inProgress.size() >= MAX_CONCURRENT_REPAIRS || !recentAttempts.add(address)) {
      onFinished.run();
      return;
    }
    inProgress.add(address);
    RepairAttempt attempt = new RepairAttempt(address, onFinished);
    LOGGER.warn(
        "Offset {} of stream \"{}\" is unreadable here; asking {} other replicas",
        offset,
        name,
        peers.length);
    context.counters().increment("record.damaged");
    UpstreamRequest<?, ?> fetch =
        new UpstreamRequest<>(replica.getGroupId(), FetchRequest.TYPE) {
          @Override
          protected FetchRequest createBody() {
            return new FetchRequest(
                name,
                offset,
                /* maxRecords= */ 1,
                2 * Limits.MAX_RECORD_DATA_BYTES,
                /* isUrgent= */ false,
                /* acceptsTrimmed= */ false);
          }

          @Override
          protected void onResult(FetchResult result) {
            storeCopy(replica, attempt, result);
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
              recentAttempts.remove(address);
              attempt.finish();
            });
  }

  private void storeCopy(Replica replica, RepairAttempt attempt, FetchResult result) {
    Address address = attempt.address;
    // A record that is still in the recent index can be repaired once a checkpoint has stored it.
    // If the peer has trimmed the record, the checkpoint stores the trim here too.
    replica.requestCheckpoint();
    FetchResult.RecordCursor cursor = result.openCursor();
    if (!cursor.advance() || !cursor.hasRecord()) {
      return;
    }
    ByteBuf record = result.records().readSlice(cursor.getLength());
    RecordMover mover = new RecordMover(context, replica.getGroupId());
    if (StoredRecord.isIntact(record, 0, record.readableBytes())
        && mover.appendCopy(address.name, address.offset, RecordMover.ANY_POSITION, record)) {
      mover.commit(
          () -> {
            context.counters().increment("record.repaired");
            attempt.finish();
          });
    }
  }
}
