package io.tandemlog.server.replication.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryHashes;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.replication.log.RaftCodec;

/**
 * Replication's own state in a snapshot.
 *
 * @param image the log up to the snapshot's last entry. Its earlier terms let the receiver, as a
 *     leader, recognize a forked log.
 */
public record SnapshotHeader(RaftLog.Image image, AgeMarks ageMarks) {
  /** Returns the header of a snapshot at the applied index of {@code checkpoint}. */
  public static SnapshotHeader ofCheckpoint(GroupCheckpoint checkpoint) {
    RaftLog raftLog = new RaftLog(checkpoint.logImage());
    long index = checkpoint.getAppliedIndex();
    raftLog.removeFrom(index + 1);
    raftLog.compact(index, Integer.MAX_VALUE);
    return new SnapshotHeader(raftLog.captureImage(), checkpoint.ageMarks());
  }

  public static SnapshotHeader read(ByteBuf input) {
    RaftLog.Image image = RaftCodec.readLogImage(input);
    if (image.lastIndex() < image.base().index()) {
      throw new MalformedMessageException(
          "a snapshot ends at index " + image.lastIndex() + ", below its base " + image.base());
    }
    AgeMarks ageMarks = AgeMarks.read(input);
    // A log record of data format 4 ends here.
    long hash = input.isReadable() ? input.readUnsignedInt() : EntryDigest.NO_HASH;
    return new SnapshotHeader(image.withHashes(EntryHashes.ofRepeatedHash(hash, 1)), ageMarks);
  }

  public EntryDigest getLastEntry() {
    return new RaftLog(image).getDigest(image.lastIndex());
  }

  public void write(ByteBuf output) {
    RaftCodec.writeLogImage(output, image);
    ageMarks.write(output);
    output.writeInt((int) getLastEntry().hash());
  }
}
