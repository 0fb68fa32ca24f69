package io.tandemlog.server.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.replication.transfer.TransferBudget.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferBudgetTest {
  private static final long OVERSIZED_BYTES = 5000;

  private final TransferBudget budget = new TransferBudget(MemoryPool.createUnlimited(), 1000, 10);
  private final List<String> granted = new ArrayList<>();

  @Test
  void twoOversizedEntriesPassAtOnceAndPeersTakeTurns() {
    Reservation first = reserveBytes("first", 1, OVERSIZED_BYTES);
    reserveBytes("first again", 1, OVERSIZED_BYTES);
    Reservation second = reserveBytes("second", 2, OVERSIZED_BYTES);
    reserveBytes("third", 3, OVERSIZED_BYTES);
    reserveBytes("minimum share", 4, 10);
    assertThat(granted).containsExactly("first", "second", "minimum share");

    second.releaseBytes();
    second.releaseBytes();
    assertThat(granted).endsWith("minimum share", "third");
    first.releaseBytes();
    assertThat(granted).endsWith("third", "first again");
  }

  @Test
  void urgentRequestGoesFirstAndCancelledOneIsNeverGranted() {
    Reservation first = reserveBytes("first", 1, OVERSIZED_BYTES);
    Reservation cancelled = reserveBytes("cancelled", 1, 1);
    reserveBytes("normal", 1, 1);
    budget.reserveBytes(1, 1, /* isUrgent= */ true, () -> granted.add("urgent"));

    cancelled.releaseBytes();
    first.releaseBytes();

    assertThat(granted).containsExactly("first", "urgent", "normal");
  }

  private Reservation reserveBytes(String name, int nodeId, long bytes) {
    return budget.reserveBytes(nodeId, bytes, /* isUrgent= */ false, () -> granted.add(name));
  }
}
