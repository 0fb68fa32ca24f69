package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;

/**
 * Replication's own state in a snapshot.
 *
 * @param image the snapshot's last entry and configuration, as a log with no entries
 */
record SnapshotHeader(RaftLog.Image image, AgeMarks ageMarks) {
  /** Returns the header of a snapshot at the applied index of {@code checkpoint}. */
  static SnapshotHeader ofCheckpoint(GroupCheckpoint checkpoint) {
    RaftLog raftLog = new RaftLog(checkpoint.logImage());
    long index = checkpoint.getAppliedIndex();
    return new SnapshotHeader(
        RaftLog.Image.ofSnapshot(
            new EntryId(raftLog.getTerm(index), index), raftLog.getConfigurationAt(index)),
        checkpoint.ageMarks());
  }

  static SnapshotHeader read(ByteBuf input) {
    return new SnapshotHeader(RaftCodec.readLogImage(input), AgeMarks.read(input));
  }

  void write(ByteBuf output) {
    RaftCodec.writeLogImage(output, image);
    ageMarks.write(output);
  }
}
