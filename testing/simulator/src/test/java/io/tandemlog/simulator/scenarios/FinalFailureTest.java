package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A final failure leaves its successors alone, is true, and keeps its position in the order. */
class FinalFailureTest extends TwoPartitionFixture {
  @Test
  void successorsOfEachKindOfFailureCommitAtTheirFirstAttempt() {
    createAndDelete(thirdStream);
    scenario.commit(client, appendToAll("keyed", sender).idempotencyKey("key"));
    List<CompletableFuture<CommitResult>> successors = new ArrayList<>();
    for (Transaction.Builder failing :
        List.of(
            appendToAll("deleted", sender, thirdStream),
            appendToAll("condition", sender).expectOffset(99),
            appendToAll("keyed", sender).idempotencyKey("key"),
            appendToAll("mismatch", sender).idempotencyKey("key"))) {
      var _ = client.commit(failing.build());
      successors.add(client.commit(appendToAll("successor", sender, receiver).build()));
    }

    assertThat(successors)
        .map(result -> cluster.waitFor(result).getSequence())
        .containsExactly(3L, 5L, 7L, 9L);
  }

  @Test
  void successorOfAFailureWaitsForTheEarlierTransactions() {
    createAndDelete(thirdStream);
    scenario.holdMessages(gateway, participant);
    var _ = startCommit(client, appendToAll("first", sender, receiver));
    var failure = startCommit(client, appendToAll("deleted", sender, thirdStream));
    var last = startCommit(client, appendToAll("last", sender));
    assertThat(failure).isNotDone();

    scenario.network.heal();
    cluster.waitFor(last);
    assertThat(scenario.awaitError(failure).getCode()).isEqualTo(ErrorCode.STREAM_DELETED);
    assertThat(scenario.readTexts(sender)).containsExactly("first", "last");
  }

  @Test
  void conditionDoesNotFailOnTheMissingEffectOfARetriedPredecessor() {
    scenario.holdMessages(thirdLeader, participant);
    // Until this is decided, its expected offset makes every append to the receiver conflict.
    var _ =
        startCommit(
            otherClient, appendToAll("other", receiver).expectOffset(0).append(thirdStream, ""));
    var _ = client.commit(appendToAll("first", sender, receiver).build());
    var conditional = startCommit(client, appendToAll("second", sender).expectOffset(1));
    assertThat(getAbortCount()).isGreaterThanOrEqualTo(2);

    scenario.network.heal();
    assertThat(cluster.waitFor(conditional).getOffsets()).containsExactly(1);
  }

  @Test
  void repeatOfACommittedKeyIsADuplicateAfterItsStreamsAreDeleted() {
    scenario.commit(client, appendToAll("keyed", sender, receiver).idempotencyKey("key"));
    for (String stream : List.of(receiver, sender)) {
      cluster.waitFor(client.delete(stream));

      CommitResult repeat =
          scenario.commit(
              otherClient, appendToAll("keyed", sender, receiver).idempotencyKey("key"));
      assertThat(repeat.isDuplicate()).isTrue();
    }
  }
}
