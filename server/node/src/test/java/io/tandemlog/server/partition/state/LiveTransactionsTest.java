package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.entry;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.Vote;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveTransactionsTest {
  private static final long TIMESTAMP = 500;
  private static final long FIRST_POSITION = 1000;

  private final LiveTransactions transactions = new LiveTransactions();
  private final ArrayWriter rows = new ArrayWriter();

  /** Replicas write their checkpoints, and so decode their entries, at different indexes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void stateIsTheSameWheneverEntriesAreDecoded(int decodedEntryIndex) {
    List<Runnable> entries =
        List.of(
            () -> addPrepares(3),
            () -> Rows.writeDecide(rows, 1, TIMESTAMP, /* isMixed= */ false),
            () -> addPrepares(3),
            () -> transactions.applyMark(4, new long[] {0, 1, 3}, new long[0]),
            () -> Rows.writeAbort(rows, 3, Vote.ofAbort(0, AbortReason.UNKNOWN)),
            () -> transactions.applyMark(5, new long[0], new long[] {0}));

    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).run();
      finishEntry();
      if (i == decodedEntryIndex) {
        assertThat(readOutcomes()).hasSize(transactions.getCount());
      }
    }

    assertThat(readOutcomes())
        .containsExactly(entry(1L, TIMESTAMP), entry(3L, Vote.ABORT), entry(5L, Vote.UNDECIDED));
    assertThatIllegalStateException().isThrownBy(() -> transactions.checkLive(4));
  }

  private void addPrepares(int count) {
    for (int i = 0; i < count; i++) {
      PrepareHeader header = new PrepareHeader();
      header.sequence = transactions.getNextOrdinal();
      ArrayWriter output = new ArrayWriter();
      header.writeHeader(output);
      Prepare.writeRouting(output, 0, 0, new int[0], 0);
      byte[] encoded = Arrays.copyOf(output.getArray(), output.getSize());
      Rows.writePrepare(rows, 1, new Prepare(new ArrayReader(encoded, 0)));
      transactions.addPrepareRow(FIRST_POSITION + header.sequence);
    }
  }

  private void finishEntry() {
    ByteBuf operations = Unpooled.buffer();
    Rows.writeHeader(operations, 0, 0, 0);
    rows.copyTo(operations);
    rows.clear();
    transactions.retainEntry(ByteBufUtil.getBytes(operations), 0);
  }

  private Map<Long, Long> readOutcomes() {
    Map<Long, Long> outcomes = new LinkedHashMap<>();
    transactions.forEach(
        (transaction, ordinal) -> {
          assertThat(transaction.getPrepare().sequence).isEqualTo(ordinal);
          assertThat(transactions.getPayloadPosition(ordinal)).isEqualTo(FIRST_POSITION + ordinal);
          outcomes.put(ordinal, transaction.getOutcome());
        });
    return outcomes;
  }
}
