package io.tandemlog.server.replication.state;

import io.netty.buffer.Unpooled;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.HardState;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.LayoutSamples;
import io.tandemlog.server.replication.log.AgeMark;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.List;
import java.util.Map;

/** Samples of the log records and the tables of replication. */
public final class ReplicationLayoutSamples {
  private static final int GROUP_ID = 7;
  private static final HardState HARD_STATE = new HardState(5, 2, new EntryId(3, 4));
  private static final Configuration CONFIGURATION =
      new Configuration(List.of(1, 2), List.of(3), Map.of(2, new EntryId(4, 6)));

  private ReplicationLayoutSamples() {}

  public static void addSamples(LayoutSamples samples) {
    samples.addCodes(RecordType.class, ".*");
    samples.addCodes(ReplicationTables.class, ".*_TABLE|NEEDS_.*");
    samples.addEncoding(
        "entry header",
        output ->
            EntryRecord.writeHeader(
                output,
                RecordType.COMMAND,
                GROUP_ID,
                new EntryId(5, 12),
                13,
                9,
                Unpooled.wrappedBuffer(new byte[] {1, 2}),
                Unpooled.wrappedBuffer(new byte[] {3})));
    samples.addEncoding("hard state", output -> RaftCodec.writeHardState(output, HARD_STATE));

    RaftLog.Image image = RaftLog.Image.ofSnapshot(new EntryDigest(4, 10, 11), CONFIGURATION);
    AgeMarks ageMarks = AgeMarks.EMPTY.withMark(new AgeMark(21, 22, 23));
    samples.addEncoding("snapshot header", new SnapshotHeader(image, ageMarks)::write);

    EntryLocations unapplied = new EntryLocations(11);
    unapplied.add(100, 31);
    unapplied.add(200, 32);
    DetachedEntries.Entry entry =
        new DetachedEntries.Entry(new EntryId(5, 15), 41, 42, 4, 300, 33, CONFIGURATION);
    DetachedEntries.Image detached =
        new DetachedEntries.Image(new EntryId(5, 16), 14, List.of(entry));
    MemoryStore store = new MemoryStore();
    store.write(
        batch -> {
          ReplicationTables.putCheckpoint(
              batch,
              GROUP_ID,
              new GroupCheckpoint(
                  false, HARD_STATE, 400, 10, image, unapplied, ageMarks, detached));
          ReplicationTables.putReplayPosition(batch, 51);
          ReplicationTables.putImportPosition(batch, GROUP_ID, 52);
          ReplicationTables.putSnapshotIndex(batch, GROUP_ID, 53);
          ReplicationTables.putLossMark(batch, GROUP_ID, ReplicationTables.NEEDS_PROOF);
          ReplicationTables.putLocations(batch, GROUP_ID, unapplied);
        });
    samples.addStore(store);
  }
}
