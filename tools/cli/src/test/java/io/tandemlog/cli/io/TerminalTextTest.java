package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.Utf8;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TerminalTextTest {
  @Test
  void escapesWhatCouldControlATerminal() {
    String text = "é\033[2J\t\n\r\\" + (char) 0x7F + (char) 0x9B + (char) 0x202E;
    assertThat(TerminalText.escape(text)).isEqualTo("é\\x1b[2J\\t\\n\\r\\\\\\x7f\\u009b\\u202e");
  }

  @Test
  void escapesEveryNonAsciiByteOfInvalidUtf8() {
    byte[] data = {'a', (byte) 0x9B, (byte) 0xC3, (byte) 0xA9, 0};
    assertThat(TerminalText.escapeData(data)).asString(UTF_8).isEqualTo("a\\x9b\\xc3\\xa9\\x00");
  }

  @ParameterizedTest
  @CsvSource({
    "c3a9,true",
    "f09f9880,true",
    "c080,false",
    "eda080,false",
    "f4908080,false",
    "e282,false"
  })
  void validatesUtf8Strictly(String hex, boolean isValid) {
    byte[] bytes = ByteBufUtil.decodeHexDump(hex);
    assertThat(Utf8.isValid(bytes, 0, bytes.length)).isEqualTo(isValid);
  }
}
