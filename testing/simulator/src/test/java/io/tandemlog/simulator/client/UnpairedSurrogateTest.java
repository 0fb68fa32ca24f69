package io.tandemlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnpairedSurrogateTest extends ScriptedClientFixture {
  private static final String EMOJI = Character.toString(0x1F600);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyStringArgumentIsRefused(int surrogateIndex) {
    String text = "a" + EMOJI.charAt(surrogateIndex);
    String message = "unpaired surrogate at index 1";
    TandemClient client = connect(createBuilder());
    byte[] data = {};
    List<CompletableFuture<?>> calls =
        List.of(
            client.commit(createAppend("s", text).build()),
            client.commit(createAppend(text, "").build()),
            client.commit(createAppend("s", "").sender(text).build()),
            client.commit(createAppend("s", "").idempotencyKey(text).build()),
            client.commit(Transaction.builder().append("s", data, Map.of(text, "")).build()),
            client.commit(Transaction.builder().append("s", data, Map.of("h", text)).build()),
            client.commit(Transaction.builder().setCursor("s", text, 1).build()),
            client.stat(text),
            client.delete(text),
            client.listStreams(text, "", 1),
            client.listStreams("", text, 1),
            client.admin(text, "{}"),
            client.admin("status", text));
    for (int index = 0; index < calls.size(); index++) {
      assertThat(awaitError(calls.get(index)))
          .as("call %d", index)
          .returns(ErrorCode.INVALID_REQUEST, TandemException::getCode)
          .hasMessageContaining(message);
    }
    assertThatThrownBy(() -> createBuilder().token(text)).hasMessageContaining(message);
    assertThatThrownBy(() -> Position.cursor(text)).hasMessageContaining(message);

    var _ = client.commit(createAppend("s", EMOJI).build());
    expectCommits(EMOJI + ":1<0");
  }
}
