package io.tandemlog.storage.log;

import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.nio.ByteBuffer;
import java.util.NavigableMap;

/** A small log on a {@link MemoryDirectory}, with the records that were appended to it. */
final class LogFixture {
  static final StorageSettings SETTINGS =
      StorageSettings.forSimulation().withSizes(16 << 10, 16 << 10);

  final MemoryDirectory directory = new MemoryDirectory();
  final TestRecords records = new TestRecords();
  SegmentedLog log;

  LogFixture() {
    SegmentedLog.create(directory, SETTINGS, 0x5EED);
    restart();
  }

  static SegmentedLog openLog(BlockDirectory directory) {
    return new SegmentedLog(
        directory, SETTINGS, directory.allocateBuffer(SETTINGS.ringBytes()), () -> {});
  }

  /** Opens the log again, and returns all its records. */
  NavigableMap<Long, ByteBuffer> restart() {
    log = openLog(directory);
    return TestRecords.recover(log, 0);
  }

  long appendWritten(int length) {
    long position = records.append(log, length);
    log.writeBatch();
    return position;
  }

  long appendSynced(int length) {
    long position = appendWritten(length);
    log.syncBatches();
    return position;
  }

  void syncMark() {
    log.writeMark();
    log.syncBatches();
  }

  /** Inverts the bits of {@code mask} in one byte of a file. */
  static void damageFile(MemoryDirectory directory, String name, long offset, int mask) {
    ByteBuffer block = directory.allocateBuffer(directory.getBlockBytes());
    int index = (int) (offset % block.capacity());
    try (BlockFile file = directory.openFile(name)) {
      file.read(offset - index, block);
      file.write(offset - index, block.put(index, (byte) (block.get(index) ^ mask)).clear());
      file.sync();
    }
  }

  static void damageLog(MemoryDirectory directory, long address, int mask) {
    String name = "%016x.segment".formatted(address / SETTINGS.segmentBytes());
    damageFile(directory, name, address % SETTINGS.segmentBytes(), mask);
  }
}
