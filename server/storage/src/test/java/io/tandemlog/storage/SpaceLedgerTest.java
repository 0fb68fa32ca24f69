package io.tandemlog.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.SpaceLedger.Job;
import io.tandemlog.storage.SpaceLedger.Reservation;
import org.junit.jupiter.api.Test;

class SpaceLedgerTest {
  private static final long RESERVE_BYTES = 800;

  private long freeBytes;
  private long storeBytes;
  private final SpaceLedger ledger = new SpaceLedger(RESERVE_BYTES, () -> freeBytes);

  @Test
  void ledgerWithoutASampleAdmitsNothing() {
    assertThat(Job.values()).noneMatch(ledger::admitPage);
    assertThat(ledger.admitCleanup(0)).isFalse();
    assertThat(ledger.tryReserve(1)).isNull();
  }

  @Test
  void reservationsCountTwiceAndExcludeEachOther() {
    setSpace(RESERVE_BYTES + 1100, 100);

    Reservation first = requireNonNull(ledger.tryReserve(300));
    assertThat(ledger.pollShortage()).isFalse();
    assertThat(ledger.tryReserve(201)).isNull();
    assertThat(ledger.pollShortage()).isTrue();
    assertThat(ledger.pollShortage()).isFalse();

    first.close();
    first.close();
    assertThat(ledger.tryReserve(501)).isNull();
    assertThat(ledger.tryReserve(500)).isNotNull();
  }

  @Test
  void confirmationFailsOnlyAfterOthersHaveTakenTheSpace() {
    setSpace(RESERVE_BYTES + 1000, 0);
    Reservation reservation = requireNonNull(ledger.tryReserve(500));

    freeBytes -= 200;
    storeBytes += 200;
    assertThat(reservation.confirmBytes(200)).isTrue();
    freeBytes--;
    assertThat(reservation.confirmBytes(0)).isFalse();
  }

  @Test
  void eachKindOfJobLeavesSpaceToTheNext() {
    setSpace(1000 + RESERVE_BYTES, 1000);
    assertThat(Job.values())
        .filteredOn(ledger::admitPage)
        .containsExactly(Job.REPLICA_CREATION, Job.SNAPSHOT_INSTALLATION);
    setSpace(1000 + RESERVE_BYTES / 2, 1000);
    assertThat(Job.values())
        .filteredOn(ledger::admitPage)
        .containsExactly(Job.SNAPSHOT_INSTALLATION);
    setSpace(1000 + RESERVE_BYTES / 4, 1000);
    assertThat(Job.values()).noneMatch(ledger::admitPage);
    assertThat(ledger.admitCleanup(1000)).isTrue();
    assertThat(ledger.admitCleanup(1000 + RESERVE_BYTES / 4)).isFalse();
  }

  private void setSpace(long newFreeBytes, long newStoreBytes) {
    freeBytes = newFreeBytes;
    storeBytes = newStoreBytes;
    ledger.setCompactionSampler(() -> storeBytes);
    ledger.sampleSpace();
  }
}
