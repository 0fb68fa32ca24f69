package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.FetchRefusal;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.SpaceLedger.Job;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a damaged record with another replica's copy. Each failed read of it tries again. */
public final class RecordRepair {
  private static final int MAX_CONCURRENT_REPAIRS = 64;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Ends an attempt whose peer is alive and never answers, as after a hung read. A refusal, a reset
   * of the session or the peer's failure ends it at the next check, so this can be generous.
   */
  private static final long BASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Allows for a link of 0.5 Mbit/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 16_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordRepair.class);

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final RepairFailures<Address> failures;
  private final Map<Address, RepairAttempt> inProgress = new HashMap<>();

  /**
   * The attempts of the last {@link #CHECK_INTERVAL_NANOS}, which a failing read must not repeat at
   * once.
   */
  private final Set<Address> recentAttempts = new HashSet<>();

  private record Address(StreamName name, long offset) {}

  /**
   * One fetch from one peer. It ends when its copy is stored, or at a check after it has failed.
   */
  private final class RepairAttempt extends UpstreamRequest<FetchRequest, FetchResult> {
    final Replica replica;
    final Address address;
    final RecordLocation location;
    final int peerId;
    boolean hasFailed;
    int ownChecksum = StoredRecord.UNKNOWN_CHECKSUM;
    private final long deadlineNanos;
    private final Runnable onFinished;
    private boolean isPeerDamaged;
    private boolean isFinished;

    RepairAttempt(
        Replica replica,
        Address address,
        RecordLocation location,
        int peerId,
        Runnable onFinished) {
      super(replica.getGroupId(), FetchRequest.TYPE);
      this.replica = replica;
      this.address = address;
      this.location = location;
      this.peerId = peerId;
      this.onFinished = onFinished;
      deadlineNanos =
          context.loop().getNanos()
              + BASE_TIMEOUT_NANOS
              + TIMEOUT_NANOS_PER_BYTE * location.length();
    }

    @Override
    protected FetchRequest createBody() {
      return new FetchRequest(
          address.name,
          address.offset,
          /* maxRecords= */ 1,
          2 * Limits.MAX_RECORD_DATA_BYTES,
          /* isUrgent= */ false,
          /* acceptsTrimmed= */ false,
          ownChecksum);
    }

    void sendRequest() {
      if (location.hasChecksum()) {
        upstream.submitTo(peerId, this);
        return;
      }
      context
          .loop()
          .runBlocking(
              Priority.CATCH_UP,
              () -> location.readStoredChecksum(context.log()),
              checksum -> {
                ownChecksum = checksum;
                if (!isFinished) {
                  upstream.submitTo(peerId, this);
                }
              });
    }

    @Override
    protected void onResult(FetchResult result) {
      hasFailed = !storeCopy(this, result);
    }

    @Override
    protected boolean tryHandleRefusal(ErrorDetail error) {
      isPeerDamaged = FetchRefusal.isDamageRefusal(error);
      if (isPeerDamaged) {
        failures.recordDamagedPeer(address, peerId, error);
      }
      hasFailed = true;
      return true;
    }

    void checkProgress() {
      if (isFinished) {
        return;
      }
      if (hasFailed
          || !context.cluster().isPeerAlive(peerId)
          || context.loop().getNanos() - deadlineNanos >= 0) {
        if (!isPeerDamaged) {
          failures.forgetPeer(address, peerId);
          fetchFromUnappliedEntry();
        }
        upstream.cancel(this);
        finish();
      } else {
        context.loop().schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
      }
    }

    private void fetchFromUnappliedEntry() {
      if (location.hasChecksum()) {
        replica.fetchPayload(
            peerId, location.position(), location.length(), record -> storeRecord(this, record));
      }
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
    failures = new RepairFailures<>(context);
    context
        .messenger()
        .addListener(
            new Messenger.Listener() {
              @Override
              public void onPeerReset(int nodeId) {
                inProgress
                    .values()
                    .forEach(attempt -> attempt.hasFailed |= attempt.peerId == nodeId);
              }
            });
  }

  /** Runs {@code onFinished} once the copy is stored, or the attempt has failed. */
  public void repair(
      Replica replica, StreamName name, RecordLocation location, Runnable onFinished) {
    int[] peers = replica.getPeerVoters();
    Address address = new Address(name, location.offset());
    if (inProgress.size() >= MAX_CONCURRENT_REPAIRS
        || inProgress.containsKey(address)
        || !recentAttempts.add(address)) {
      onFinished.run();
      return;
    }
    int peerId =
        peers.length == 0
            ? ClusterView.NO_NODE
            : peers[context.loop().getRandom().nextInt(peers.length)];
    RepairAttempt attempt = new RepairAttempt(replica, address, location, peerId, onFinished);
    inProgress.put(address, attempt);
    failures.recordAttempt(address);
    LOGGER.warn(
        "Offset {} of stream \"{}\" is unreadable here; asking {} other replicas",
        location.offset(),
        name,
        peers.length);
    context.counters().increment("record.damaged");
    if (peers.length > 0) {
      attempt.sendRequest();
    } else {
      attempt.hasFailed = true;
    }
    context
        .loop()
        .schedule(
            CHECK_INTERVAL_NANOS,
            () -> {
              recentAttempts.remove(address);
              attempt.checkProgress();
            });
  }

  /** Returns the {@link FetchRefusal} that states the result of the recent attempts. */
  public ErrorDetail getRefusal(Replica replica, StreamName name, long offset) {
    return failures.getRefusal(new Address(name, offset), replica.getPeerVoters());
  }

  /** Returns whether {@code result} has the record, and the log has taken it. */
  private boolean storeCopy(RepairAttempt attempt, FetchResult result) {
    Replica replica = attempt.replica;
    // A record that is still in the recent index can be repaired once a checkpoint has stored it.
    // If the peer has trimmed the record, the checkpoint stores the trim here too.
    replica.requestCheckpoint();
    FetchResult.RecordCursor cursor = result.openCursor();
    if (!cursor.advance() || !cursor.hasRecord()) {
      return false;
    }
    failures.forgetRecord(attempt.address);
    return storeRecord(attempt, result.records().readSlice(cursor.getLength()));
  }

  private boolean storeRecord(RepairAttempt attempt, ByteBuf record) {
    RecordMover mover = new RecordMover(context);
    RecordMove move =
        new RecordMove(
            attempt.replica.getGroupId(),
            attempt.address.name,
            attempt.location.offset() + 1,
            attempt.location);
    SpaceLedger.Reservation reservation =
        attempt.location.matchesRecord(record)
            ? context.log().getSpaceLedger().tryReserve(Job.CLEANUP, record.readableBytes())
            : null;
    if (reservation == null) {
      return false;
    } else if (!mover.appendCopies(List.of(move), record)) {
      reservation.close();
      return false;
    }
    mover.commit(
        () -> {
          reservation.close();
          context.counters().increment("record.repaired");
          attempt.finish();
        });
    return true;
  }
}
