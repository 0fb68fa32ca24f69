package io.tandemlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageContract;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.TestRecords;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryStorageTest extends StorageContract {
  private MemoryStorage disk = new MemoryStorage(SETTINGS, 1);

  @Override
  protected NodeStorage openStorage(StorageSettings settings) {
    MemoryStorage previous = disk;
    previous.crash();
    disk = new MemoryStorage(settings, 2);
    disk.restore(previous);
    return disk;
  }

  @Override
  protected void syncLog() {
    disk.commitAll();
  }

  @Test
  void recordIsReadableBeforeItIsSynced() {
    SharedLog log = disk.getLog();
    long position = log.append(Unpooled.wrappedBuffer(new byte[11]));

    assertThat(log.readCached(position, 11, Unpooled.buffer())).isTrue();
    assertThat(log.getSyncedPosition()).isLessThanOrEqualTo(position);
  }

  @Test
  void restoreRollsBackTheLogTheStoreAndTheMetadata() {
    long keptPosition = appendSynced(100);
    putKeys(1);
    MemoryStorage backup = disk.copy();
    appendSynced(100);
    putKeys(2);
    disk.writeMetadata(new byte[1]);

    disk.restore(backup);
    assertThat(TestRecords.recover(disk.getLog(), 0)).containsOnlyKeys(keptPosition);
    assertThat(scanKeys(disk.getStore(), 0, 9)).containsExactly(1);
    assertThat(disk.readMetadata()).isNull();
  }

  @Test
  void failedSyncIsNeverRetried() {
    appendSynced(100);
    long syncedPosition = disk.getLog().getSyncedPosition();
    disk.failNextSync();
    assertThatThrownBy(() -> appendSynced(100)).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(disk::syncBatches).isInstanceOf(IllegalStateException.class);
    assertThat(disk.getLog().getSyncedPosition()).isEqualTo(syncedPosition);
  }

  @Test
  void completelyFullDiskRecoversAndReleasesSegments() {
    appendSynced(90_000);
    disk.setCapacityBytes(0);
    assertThat(disk.getLog().isNearlyFull()).isTrue();
    assertThatThrownBy(() -> appendSynced(90_000)).hasMessageContaining("no space left");
    disk.crash();
    SharedLog log = disk.getLog();
    assertThat(TestRecords.recover(log, 0)).hasSize(1);
    log.releaseBefore(log.getSyncedPosition());
    assertThat(disk.getDiskUsage().usedBytes()).isEqualTo(SETTINGS.segmentBytes());
  }

  @Test
  void syncDelayGrowsOnlyWhileARequestIsOutstanding() {
    SharedLog log = disk.getLog();
    log.append(Unpooled.wrappedBuffer(new byte[1]));
    assertThat(disk.getSyncDelayNanos(0)).isZero();
    log.requestSync();
    assertThat(disk.getSyncDelayNanos(100)).isZero();
    disk.writeBatch();
    assertThat(disk.getSyncDelayNanos(350)).isEqualTo(250);
    disk.syncBatches();
    assertThat(disk.getSyncDelayNanos(400)).isZero();
    assertThat(disk.getSyncDelayNanos(900)).isZero();
  }

  @Test
  void crashKeepsEveryPossiblePrefixOfUnflushedWrites() {
    Set<List<Integer>> outcomes = new HashSet<>();
    for (int round = 0; round < 50; round++) {
      disk.wipe();
      putKeys(1, 2);
      putKeys(3);
      disk.crash();
      outcomes.add(scanKeys(disk.getStore(), 0, 9));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of(), List.of(1, 2), List.of(1, 2, 3));
  }
}
