package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.KeyEntry;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.schema.RestoreProgress;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.keys.KeyResult;
import java.nio.ByteBuffer;

/**
 * Writes and applies the rows that restore a backup into an unused partition. Each row is checked
 * when it is applied, so one that is repeated or late changes nothing.
 */
public final class RestoreState {
  private final PartitionState state;
  private RecordCounter restoredRecords = new RecordCounter();
  private RestoreStage stage = RestoreStage.RESTORE_STAGE_NONE;
  private long backupId;

  /** How many of this leader's stage rows are not applied. */
  private int unappliedStageCount;

  RestoreState(PartitionState state) {
    this.state = state;
  }

  /** Returns whether the partition must refuse every request of a client. */
  public boolean isBlocking() {
    return stage == RestoreStage.RESTORE_STAGE_RUNNING || unappliedStageCount > 0;
  }

  public boolean isRunning(long expectedBackupId) {
    return stage == RestoreStage.RESTORE_STAGE_RUNNING && backupId == expectedBackupId;
  }

  /** Returns the id of the backup that is being restored or has been restored, or 0. */
  public long getRestoredBackupId() {
    return stage == RestoreStage.RESTORE_STAGE_NONE ? 0 : backupId;
  }

  public boolean isPartitionUsed() {
    return state.streams.hasAnyStream() || state.transactions.getCount() > 0;
  }

  /** A restore starts in an unused partition, and can be cancelled until it adds a stream. */
  public boolean canEnterStage(RestoreStage newStage, long newBackupId) {
    return switch (newStage) {
      case RESTORE_STAGE_RUNNING -> stage == RestoreStage.RESTORE_STAGE_NONE && !isPartitionUsed();
      case RESTORE_STAGE_FINISHED -> isRunning(newBackupId);
      case RESTORE_STAGE_NONE -> isRunning(newBackupId) && !isPartitionUsed();
      case UNRECOGNIZED -> false;
    };
  }

  public RestoreProgress getProgress() {
    return stage == RestoreStage.RESTORE_STAGE_NONE
        ? RestoreProgress.getDefaultInstance()
        : RestoreProgress.newBuilder()
            .setStage(stage)
            .setBackupId(backupId)
            .setTotals(restoredRecords.getTotals())
            .build();
  }

  public void writeStageRow(ArrayWriter output, RestoreStage newStage, long newBackupId) {
    unappliedStageCount++;
    int startIndex = Rows.beginRow(output, Rows.RESTORE_STAGE);
    output.writeVarint(newStage.getNumber()).writeLong(newBackupId).endSection(startIndex);
  }

  /** {@code value} is the stream's state before its first untrimmed record. */
  public static void writeStreamRow(ArrayWriter output, StreamName name, byte[] value) {
    int startIndex = Rows.beginRow(output, Rows.RESTORE_STREAM);
    output.writeBytes(name.getBytes()).writeBytes(value).endSection(startIndex);
  }

  /** The content of {@code run} follows the records of the entry's earlier rows in the payload. */
  public static void writeRecordsRow(ArrayWriter output, RecordRun run) {
    int startIndex = Rows.beginRow(output, Rows.RESTORE_RECORDS);
    output.writeBytes(run.getStream().toByteArray()).writeVarint(run.getFirstOffset());
    ByteBuffer content = run.getContent().asReadOnlyByteBuffer().slice();
    for (int index = 0, position = 0; index < run.getLengthsCount(); index++) {
      output
          .writeVarint(run.getLengths(index))
          .writeInt(content.getInt(position))
          .writeLong(run.getTimestamps(index));
      position += run.getLengths(index);
    }
    output.endSection(startIndex);
  }

  public static void writeKeyRow(ArrayWriter output, KeyEntry key) {
    int startIndex = Rows.beginRow(output, Rows.RESTORE_KEY);
    output
        .writeBytes(key.getScopedName().toByteArray())
        .writeLong(key.getTimestamp())
        .writeLong(key.getContentDigest())
        .writeVarints(key.getOffsetsList().stream().mapToLong(Long::longValue).toArray())
        .endSection(startIndex);
  }

  void loadProgress(RestoreProgress progress) {
    stage = progress.getStage();
    backupId = progress.getBackupId();
    restoredRecords.addTotals(progress.getTotals());
  }

  /** The command adds up the totals of all partitions, so only one child of a split keeps them. */
  void clearTotals() {
    restoredRecords = new RecordCounter();
  }

  void onLeadershipChanged() {
    unappliedStageCount = 0;
  }

  void applyStage(ArrayReader input) {
    unappliedStageCount = Math.max(0, unappliedStageCount - 1);
    RestoreStage newStage = requireNonNull(RestoreStage.forNumber(input.readVarintAsInt()));
    long newBackupId = input.readLong();
    if (canEnterStage(newStage, newBackupId)) {
      stage = newStage;
      backupId = newBackupId;
      state.announceRestoreStage();
    }
  }

  void applyStream(ArrayReader input, Stream stream) {
    input.skipBytes(input.readVarintAsInt());
    if (isRunning(backupId) && stream.nextOffset == 0) {
      state.streams.replaceValue(stream, input.readBytes());
    }
  }

  /** Appends the records that continue the stream, and returns the length of the row's payload. */
  int applyRecords(RowCursor row, Stream stream, long payloadPosition) {
    ArrayReader input = row.body;
    input.skipBytes(input.readVarintAsInt());
    long nameHash = Names.hashName(stream.getBytes());
    int payloadBytes = 0;
    for (long offset = input.readVarint(); row.hasRemaining(); offset++) {
      int length = input.readVarintAsInt();
      int checksum = input.readInt();
      long timestamp = input.readLong();
      if (isRunning(backupId) && offset == stream.nextOffset) {
        state.appendRecord(stream, payloadPosition + payloadBytes, length, checksum, timestamp);
        restoredRecords.addRecord(nameHash, offset, timestamp, length);
      }
      payloadBytes += length;
    }
    return payloadBytes;
  }

  void applyKey(ArrayReader input) {
    if (isRunning(backupId)) {
      state.keys.add(
          input.readBytes(),
          new KeyResult(input.readLong(), input.readLong(), input.readVarints()));
    }
  }
}
