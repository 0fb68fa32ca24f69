package io.tandemlog.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the texts, single quotes stand for double quotes. */
class IdempotencyKeyScannerTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'idempotency_key':'k'}",
        "{'appends':[{'data':'\\'}]\\\\'}], 'idempotency_key' : 'k'}",
        "{'idempotency\\u005fkey':'k'}",
        "{'appends':[{'data':'unterminated\n{'idempotency_key':'k'}"
      })
  void findsATopLevelKey(String text) {
    assertThat(scanByteByByte(text)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'idempotency_key':null,'sender':'s'}",
        "{'sender':'idempotency_key','idempotency_keys':'k'}",
        "{'appends':[{'headers':{'idempotency_key':'k'}}]}",
        "{'appends':[{'data':'}]\\'idempotency_key\\':\\'k\\''}],'sender':'s'}"
      })
  void ignoresOtherUsesOfTheName(String text) {
    assertThat(scanByteByByte(text)).isFalse();
  }

  private static boolean scanByteByByte(String text) {
    IdempotencyKeyScanner scanner = new IdempotencyKeyScanner(true);
    for (byte next : text.replace('\'', '"').getBytes(UTF_8)) {
      scanner.scanPart(Unpooled.wrappedBuffer(new byte[] {next}));
    }
    return scanner.hasKey();
  }
}
