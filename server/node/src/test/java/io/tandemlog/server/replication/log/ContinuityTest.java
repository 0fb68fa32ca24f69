package io.tandemlog.server.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.EntryId;
import io.tandemlog.server.replication.log.Continuity.DiskState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ContinuityTest {
  private static final EntryId PROOF = new EntryId(3, 7);

  private final ByteBuffer memory = ByteBuffer.allocate(Continuity.getByteCount(2));

  @BeforeEach
  void runFirstStart() {
    Continuity first = new Continuity(memory, new DiskState(0, 0, true), 100);
    first.onStartStored(0);
    first.onReplicaOpened(0, 5, 9);
    first.saveProof(0, PROOF);
    first.recordSync(1, 4096);
  }

  @Test
  void startsThatDieBeforeOrAfterStoringTheirIdKeepProof() {
    assertThat(beginStart(100, 4096, 200).getReplicaProof(0).proof()).isEqualTo(PROOF);
    assertThat(beginStart(100, 8192, 300).getReplicaProof(0).proof()).isEqualTo(PROOF);
    assertThat(beginStart(300, 8192, 400).getReplicaProof(0).proof()).isEqualTo(PROOF);
  }

  @Test
  void fullMemoryIsReportedOnlyUntilItsFileSystemHasSpace() {
    AtomicBoolean isFull = new AtomicBoolean(true);
    IntFunction<ByteBuffer> mapper =
        byteCount -> {
          if (isFull.get()) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
          return ByteBuffer.allocate(byteCount);
        };
    Continuity continuity = new Continuity(memory, mapper, new DiskState(100, 4096, false), 200);
    assertThat(continuity.reserveSlot(10)).isFalse();
    assertThat(continuity.isMemoryFull()).isTrue();

    isFull.set(false);

    assertThat(continuity.isMemoryFull()).isFalse();
  }

  @Test
  void continuityCreatesNoProof() {
    assertThat(beginStart(100, 4096, 200).getReplicaProof(1).hasProof()).isFalse();
  }

  @Test
  void shorterLogLosesProofAndStaysOldUntilTheDiskHasStoredThat() {
    assertThat(beginStart(100, 4095, 200).getReplicaProof(0).hasProof()).isFalse();
    Continuity next = beginStart(100, 4095, 300);
    assertThat(next.getReplicaProof(0).hasProof()).isFalse();
    assertThat(next.isDiskOld()).isTrue();
  }

  @Test
  void diskOfAnEarlierStartLosesProofEvenWithALongerLog() {
    beginStart(100, 4096, 200).onStartStored(4096);
    assertThat(beginStart(100, 8192, 300).getReplicaProof(0).hasProof()).isFalse();
  }

  @Test
  void storeThatLostASnapshotLosesProof() {
    Continuity next = beginStart(100, 4096, 200);
    next.onReplicaOpened(0, 2, 4);
    assertThat(next.getReplicaProof(0).hasProof()).isFalse();
  }

  @Test
  void onlyTheFirstCreationOfAGroupHasProof() {
    Continuity next = beginStart(100, 4096, 200);
    next.onGroupCreated(0);
    next.onGroupCreated(1);
    assertThat(next.getReplicaProof(0).hasProof()).isFalse();
    assertThat(next.getReplicaProof(1).hasProof()).isTrue();
  }

  @Test
  void groupThatIsCreatedAfterABreakHasNoProof() {
    Continuity next = beginStart(99, 4096, 200);
    next.onGroupCreated(1);
    assertThat(next.getReplicaProof(1).hasProof()).isFalse();
  }

  @Test
  void childInheritsOnlyProofFromBeforeTheSplit() {
    Continuity next = beginStart(100, 4096, 200);
    next.inheritProof(1, 0, new EntryId(3, 6));
    assertThat(next.getReplicaProof(1).hasProof()).isFalse();
    next.inheritProof(1, 0, new EntryId(3, 8));
    assertThat(next.getReplicaProof(1).proof()).isEqualTo(PROOF);
  }

  @Test
  void childThatIsBuiltAgainInheritsNoProof() {
    Continuity next = beginStart(100, 4096, 200);
    next.onReplicaOpened(1, 8, 8);
    next.inheritProof(1, 0, new EntryId(3, 8));
    assertThat(next.getReplicaProof(1).hasProof()).isFalse();
  }

  private Continuity beginStart(long storedStartId, long logPosition, long startId) {
    return new Continuity(memory, new DiskState(storedStartId, logPosition, false), startId);
  }
}
