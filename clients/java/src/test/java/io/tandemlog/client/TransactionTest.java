package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.Limits;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionTest {
  private static final byte[] DATA = {42};

  private static String getErrorMessage(Transaction.Builder builder) {
    return builder.build().content.error.message();
  }

  @Test
  void encodesEachStreamOnceInOrderOfFirstUse() {
    Transaction transaction =
        Transaction.builder()
            .append("a", DATA)
            .append("b", DATA, Map.of("y", "2", "x", "1"))
            .append("a", DATA)
            .expectOffset(6)
            .setCursor("b", "c", 3)
            .idempotencyKey("k")
            .build();
    String keySenderAndCount = "016b" + "0161" + "02";
    String streamA = "0161" + "06" + "00" + "02" + "00012a" + "00012a";
    String cursor = "0163" + "02" + "0000000000000000" + "0000000000000003";
    String streamB = "0162" + "00" + "01" + cursor + "01" + "080178013101790132" + "012a";
    assertThat(ByteBufUtil.hexDump(transaction.content.body.fields))
        .isEqualTo(keySenderAndCount + streamA + streamB);
    assertThat(transaction.content.toAppendOffsets(new long[] {5, 20})).containsExactly(5, 20, 6);
  }

  @Test
  void takesTheSenderFromTheFirstAppendOrElseTheFirstCursor() {
    Transaction.Builder builder = Transaction.builder().setCursor("a", "c", 1);
    assertThat(builder.build().getSender()).isEqualTo("a");
    assertThat(builder.append("b", DATA).build().getSender()).isEqualTo("b");
    assertThat(builder.sender("c").build().getSender()).isEqualTo("c");
  }

  @Test
  void namesTheLimitThatIsExceeded() {
    byte[] largest = new byte[Limits.MAX_RECORD_DATA_BYTES];
    Transaction.Builder large = Transaction.builder();
    Transaction.Builder wide = Transaction.builder();
    Transaction.Builder many = Transaction.builder();
    IntStream.range(0, 4).forEach(i -> large.append("s", largest));
    IntStream.range(0, 1024).forEach(i -> wide.append("s" + i, DATA));
    IntStream.range(0, 10_000).forEach(i -> many.append("s", DATA));
    assertThat(List.of(large, wide, many)).allMatch(full -> full.build().content.error == null);

    assertThat(getErrorMessage(large.append("s", DATA))).contains("transaction size", "16777216");
    assertThat(getErrorMessage(wide.append("s", DATA))).contains("stream count", "1024");
    assertThat(getErrorMessage(many.append("s", DATA))).contains("record count", "10000");
    assertThat(getErrorMessage(Transaction.builder().append("s", new byte[largest.length + 1])))
        .contains("record size", "4194304");
  }

  @Test
  void namesTheCauseOfAnInvalidTransaction() {
    assertThat(getErrorMessage(Transaction.builder())).contains("no append");
    assertThat(getErrorMessage(Transaction.builder().append("a\uD800", DATA)))
        .contains("unpaired surrogate");
    assertThat(getErrorMessage(Transaction.builder().append("s", DATA).idempotencyKey("")))
        .isEqualTo("idempotency key is empty");
    assertThat(getErrorMessage(Transaction.builder().setCursor("s", "c", 1).setCursor("s", "c", 2)))
        .contains("set twice");
    Transaction.Builder contradictory = Transaction.builder().append("s", DATA).expectOffset(1);
    assertThat(getErrorMessage(contradictory.append("s", DATA).expectOffset(1)))
        .contains("impossible");
  }

  @Test
  void refilledArrayGivesBothContents() {
    byte[] data = {'x'};
    Transaction.Builder builder = Transaction.builder().append("a", data);
    data[0] = 'y';
    builder.append("a", data);
    data[0] = 'z';
    assertThat(builder.build().content.body.fields)
        .isEqualTo(
            Transaction.builder().append("a", "x").append("a", "y").build().content.body.fields);
  }
}
