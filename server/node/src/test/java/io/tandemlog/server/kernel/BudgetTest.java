package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget node = Budget.createRoot(1000, 150);
  private final Budget connection = node.createChild(100, 600);

  @Test
  void chargeAndReleaseCountInEveryAncestor() {
    Budget partition = connection.createChild(0);
    partition.chargeBytes(70);
    node.createChild(0).chargeBytes(5);
    partition.releaseBytes(30);

    assertThat(partition.getUsedBytes()).isEqualTo(40);
    assertThat(connection.getUsedBytes()).isEqualTo(40);
    assertThat(node.getUsedBytes()).isEqualTo(45);
  }

  @Test
  void lowestRemainingLimitApplies() {
    Budget partition = connection.createChild(0, 300);
    assertThat(partition.getFreeBytes()).isEqualTo(300);
    connection.chargeBytes(400);
    assertThat(partition.getFreeBytes()).isEqualTo(200);
    node.chargeBytes(650);
    assertThat(partition.getFreeBytes()).isEqualTo(-50);
  }

  @Test
  void limitIsExceededByAtMostOneItem() {
    assertThat(connection.canAdmit(5000)).isTrue();
    connection.chargeBytes(5000);
    assertThat(connection.canAdmit(1)).isFalse();
  }

  @Test
  void childKeepsItsMinimumShareOfAnExhaustedParent() {
    node.createChild(100).chargeBytes(1000);
    connection.chargeBytes(40);

    assertThat(connection.canAdmit(60)).isTrue();
    assertThat(connection.canAdmit(61)).isFalse();
  }

  @Test
  void partitionKeepsItsMinimumShareOfAnExhaustedConnection() {
    connection.createChild(20).chargeBytes(600);

    assertThat(connection.canAdmit(1)).isFalse();
    assertThat(connection.createChild(20).getGuaranteedBytes()).isEqualTo(20);
  }

  @Test
  void childInheritsItsParentsMinimumShareUpToItsOwnLimit() {
    node.chargeBytes(1000);

    assertThat(connection.createChild(0).getGuaranteedBytes()).isEqualTo(100);
    assertThat(connection.createChild(0, 30).getGuaranteedBytes()).isEqualTo(30);
  }

  @Test
  void reserveBoundsTheSumOfMinimumShares() {
    for (int i = 0; i < 50; i++) {
      Budget child = node.createChild(100);
      while (child.canAdmit(10)) {
        child.chargeBytes(10);
      }
    }

    assertThat(node.getUsedBytes()).isEqualTo(1150);
  }

  @Test
  void sharedRootCountsTheChargesOfAllThreads() {
    Budget root = Budget.createSharedRoot(400_000, 0);

    IntStream.range(0, 4)
        .parallel()
        .mapToObj(_ -> root.createChild(0))
        .forEach(child -> IntStream.range(0, 100_000).forEach(_ -> child.chargeBytes(1)));

    assertThat(root.getUsedBytes()).isEqualTo(400_000);
    assertThat(root.createChild(0).canAdmit(1)).isFalse();
  }

  @Test
  void releaseOfUnchargedBytesFails() {
    connection.chargeBytes(3);

    assertThatThrownBy(() -> connection.releaseBytes(4))
        .hasMessage("cannot release 4 bytes: usedBytes is 3");
  }

  @Test
  void minimumShareAboveTheLimitIsRejected() {
    assertThatThrownBy(() -> node.createChild(2, 1)).hasMessageContaining("minimumShareBytes is 2");
  }
}
