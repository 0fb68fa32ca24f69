package io.tandemlog.cli.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretOptionTest {
  @TempDir Path directory;

  @Test
  void byteOrderMarkAndLineEndAreNotPartOfTheSecret() throws IOException {
    Path file = Files.writeString(directory.resolve("secret"), "\uFEFFthe secret\r\n");
    assertThat(SecretOption.readSecretFile(file)).isEqualTo("the secret");
  }

  @Test
  void binarySecretIsRefused() throws IOException {
    Path file = Files.write(directory.resolve("secret"), new byte[] {'a', (byte) 0xFF, 'b'});
    assertThatThrownBy(() -> SecretOption.readSecretFile(file))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is not UTF-8 text");
  }
}
