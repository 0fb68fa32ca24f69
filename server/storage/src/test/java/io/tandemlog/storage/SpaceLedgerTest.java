package io.tandemlog.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.storage.SpaceLedger.Job;
import io.tandemlog.storage.SpaceLedger.Reservation;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpaceLedgerTest {
  private static final long RESERVE_BYTES = 800;

  private long freeBytes;
  private long storeBytes;
  private final SpaceLedger ledger = new SpaceLedger(RESERVE_BYTES, () -> freeBytes);

  @Test
  void ledgerWithoutASampleAdmitsOnlyTheReleaseOfTheLog() {
    assertThat(listAdmittedJobs(1)).containsExactly(Job.LOG_RELEASE);
  }

  @Test
  void reservationsCountTwiceAndExcludeEachOther() {
    setSpace(RESERVE_BYTES + 1100, 100);

    Reservation first = requireNonNull(ledger.tryReserve(Job.SPLIT_PREPARATION, 300));

    assertThat(ledger.pollShortage()).isFalse();
    assertThat(ledger.tryReserve(Job.SPLIT_PREPARATION, 201)).isNull();
    assertThat(ledger.pollShortage()).isTrue();
    assertThat(ledger.pollShortage()).isFalse();
    first.close();
    first.close();
    assertThat(ledger.tryReserve(Job.SPLIT_PREPARATION, 501)).isNull();
    assertThat(ledger.tryReserve(Job.SPLIT_PREPARATION, 500)).isNotNull();
  }

  @Test
  void confirmationFailsOnlyAfterOthersHaveTakenTheSpace() {
    setSpace(RESERVE_BYTES + 1000, 0);
    Reservation reservation = requireNonNull(ledger.tryReserve(Job.SPLIT_PREPARATION, 500));

    reservation.chargeBytes(200);
    freeBytes -= 200;
    storeBytes += 200;
    assertThat(reservation.confirmBytes()).isTrue();

    freeBytes--;
    assertThat(reservation.confirmBytes()).isFalse();
  }

  @Test
  void eachKindOfJobLeavesSpaceToTheNext() {
    setSpace(1000 + RESERVE_BYTES, 1000);
    assertThat(listAdmittedJobs(1))
        .containsExactly(
            Job.REPLICA_CREATION, Job.SNAPSHOT_INSTALLATION, Job.CLEANUP, Job.LOG_RELEASE);

    setSpace(1000 + RESERVE_BYTES / 2, 1000);
    assertThat(listAdmittedJobs(1))
        .containsExactly(Job.SNAPSHOT_INSTALLATION, Job.CLEANUP, Job.LOG_RELEASE);

    setSpace(1000 + RESERVE_BYTES / 4, 1000);
    assertThat(listAdmittedJobs(1)).containsExactly(Job.CLEANUP, Job.LOG_RELEASE);
    assertThat(listAdmittedJobs(1000)).containsExactly(Job.CLEANUP, Job.LOG_RELEASE);
    assertThat(listAdmittedJobs(1000 + RESERVE_BYTES / 4)).containsExactly(Job.LOG_RELEASE);
  }

  @Test
  void reservationBindsOnlyJobsThatAreNoMoreUrgent() {
    setSpace(RESERVE_BYTES + 1000, 0);
    Reservation split = requireNonNull(ledger.tryReserve(Job.SPLIT_PREPARATION, 500));
    assertThat(listAdmittedJobs(500)).contains(Job.REPLICA_CREATION);

    Reservation step = ledger.reserveForLogRelease(1500);

    assertThat(listAdmittedJobs(500)).containsExactly(Job.LOG_RELEASE);
    assertThat(split.confirmBytes()).isFalse();
    step.close();
    assertThat(split.confirmBytes()).isTrue();
  }

  @Test
  void accountRefusesAWholeBatchByItsSizeButNoDeletion() {
    MemoryStore store = new MemoryStore();
    SpaceCharge charge = ledger.getAccount(Job.REPLICA_CREATION);
    byte[] key = {1};
    setSpace(RESERVE_BYTES / 2 + 200, 0);

    assertThatThrownBy(() -> store.write(charge, batch -> batch.put(key, new byte[100])))
        .isInstanceOf(SpaceRefusedException.class);
    assertThat(store.get(key)).isNull();
    store.write(charge, batch -> batch.put(key, new byte[99]));
    assertThat(store.get(key)).hasSize(99);

    setSpace(0, 0);
    store.write(charge, batch -> batch.delete(key));
    assertThat(store.get(key)).isNull();
  }

  @Test
  void checkpointCountsBeforeTheNextSample() {
    setSpace(RESERVE_BYTES + 1000, 0);

    ledger.getAccount(Job.LOG_RELEASE).chargeBytes(1000);

    assertThat(listAdmittedJobs(1)).doesNotContain(Job.SPLIT_PREPARATION);
  }

  private List<Job> listAdmittedJobs(long byteCount) {
    return Stream.of(Job.values())
        .filter(
            job -> {
              try (Reservation reservation = ledger.tryReserve(job, byteCount)) {
                return reservation != null;
              }
            })
        .toList();
  }

  private void setSpace(long newFreeBytes, long newStoreBytes) {
    freeBytes = newFreeBytes;
    storeBytes = newStoreBytes;
    ledger.setCompactionSampler(() -> storeBytes);
    ledger.sampleSpace();
  }
}
