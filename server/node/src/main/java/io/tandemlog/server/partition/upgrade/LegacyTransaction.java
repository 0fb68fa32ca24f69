package io.tandemlog.server.partition.upgrade;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a partition knows of a transaction, from its PREPARE or FENCE until it is forgotten. */
final class LegacyTransaction {
  final TransactionId id;
  final long ordinal;
  final long submitMicros;
  final List<LegacyTransaction> successors = new ArrayList<>();

  /** Null once the transaction is finished: aborted, or published by all its partitions. */
  @Nullable LegacyPrepare prepare;

  List<QueuedWrite> writes = List.of();
  long payloadPosition;
  long proposal;
  long outcome = Vote.UNDECIDED;
  long[] settledOffsets = Vote.NO_OFFSETS;

  /** Whether its predecessor is undecided. Its vote has not left the partition until then. */
  boolean isWaiting;

  /** The other partitions' combined vote, if that was logged while it was waiting. */
  long remoteVote = Vote.UNDECIDED;

  LegacyTransaction(TransactionId id, long ordinal, long submitMicros) {
    this.id = id;
    this.ordinal = ordinal;
    this.submitMicros = submitMicros;
  }

  void setPrepare(LegacyPrepare newPrepare) {
    prepare = newPrepare;
    writes = new ArrayList<>();
    int payloadIndex = 0;
    for (LegacyWrite write : newPrepare.writes()) {
      writes.add(new QueuedWrite(this, write, payloadIndex));
      payloadIndex += write.getPayloadBytes();
    }
  }

  LegacyPrepare getPrepare() {
    return requireNonNull(prepare);
  }

  void waitFor(LegacyTransaction predecessor) {
    isWaiting = true;
    predecessor.successors.add(this);
  }

  boolean isDecided() {
    return outcome != Vote.UNDECIDED;
  }

  boolean isPublished() {
    return outcome > 0 && writes.stream().allMatch(QueuedWrite::isPublished);
  }
}
