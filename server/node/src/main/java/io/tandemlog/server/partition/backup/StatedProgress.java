package io.tandemlog.server.partition.backup;

import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.server.kernel.schema.BackupActivity;
import java.util.concurrent.TimeUnit;

/** The progress that a command has stated in a request, which arrived at {@code receivedNanos}. */
record StatedProgress(long backupId, long doneBytes, long totalBytes, long receivedNanos) {
  static StatedProgress fromRequest(BackupRequest request, long nowNanos) {
    return new StatedProgress(
        request.getBackupId(), request.getDoneBytes(), request.getTotalBytes(), nowNanos);
  }

  BackupActivity.Builder toActivity(long nowNanos) {
    return BackupActivity.newBuilder()
        .setBackupId(backupId)
        .setDoneBytes(doneBytes)
        .setTotalBytes(totalBytes)
        .setIdleMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos));
  }
}
