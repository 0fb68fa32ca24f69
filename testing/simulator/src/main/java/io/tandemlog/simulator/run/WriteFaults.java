package io.tandemlog.simulator.run;

import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.LogContents.LogRecord;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of one node's disk that leave valid bytes at the wrong position of its log. */
final class WriteFaults {
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedNode node;
  private final MemoryStorage storage;
  private final LogContents contents;

  WriteFaults(Scheduler scheduler, RandomGenerator random, SimulatedNode node) {
    this.scheduler = scheduler;
    this.random = random;
    this.node = node;
    storage = node.getDisk().getStorage();
    // Damage after the last mark is outside the fault model.
    storage.commitAll();
    contents = LogContents.read(storage);
  }

  /** Replaces records by others of the same length, which pass their own checksums there. */
  void misdirectWrites() {
    List<List<LogRecord>> groups = contents.groupAlignedPayloads();
    for (int count = 1 << random.nextInt(7); count > 0 && !groups.isEmpty(); count--) {
      List<LogRecord> group = groups.get(random.nextInt(groups.size()));
      int targetIndex = random.nextInt(group.size() - 1);
      LogRecord target = group.get(targetIndex);
      LogRecord source = group.get(random.nextInt(targetIndex + 1, group.size()));
      scheduler.trace(() -> "FAULT " + source + " overwrites " + target + " on " + node);
      LogContents.misdirectPayload(storage, source, target);
    }
  }

  void loseWrites() {
    List<LogRecord> records = contents.records();
    for (int count = 1 << random.nextInt(7); count > 0 && !records.isEmpty(); count--) {
      LogRecord record = records.get(random.nextInt(records.size()));
      scheduler.trace(() -> "FAULT lost write of " + record + " on " + node);
      for (long position = record.start() & -LogContents.BLOCK_BYTES;
          position < record.end();
          position += LogContents.BLOCK_BYTES) {
        storage.revertLogBlock(position);
      }
    }
  }
}
