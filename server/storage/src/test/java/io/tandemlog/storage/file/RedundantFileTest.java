package io.tandemlog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.memory.MemoryDirectory;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RedundantFileTest {
  private static final int VALUE_BYTES = 1000;

  @Test
  void eitherCopyMayBeUnreadable() {
    for (int copy = 0; copy < 2; copy++) {
      MemoryDirectory directory = new MemoryDirectory();
      RedundantFile.create(directory, "value", VALUE_BYTES, new byte[] {7});
      long copyBytes = directory.listFiles().firstEntry().getValue() / 2;
      directory.makeUnreadable("value", copy * copyBytes);
      RedundantFile.open(directory, "value", VALUE_BYTES).repairCopies();
      directory.makeUnreadable("value", (1 - copy) * copyBytes);
      assertThat(RedundantFile.open(directory, "value", VALUE_BYTES).getValue()).containsExactly(7);
    }
  }

  @Test
  void fileThatIsDeletedWhileOpenIsCreatedAgain() {
    MemoryDirectory directory = new MemoryDirectory();
    RedundantFile file = RedundantFile.create(directory, "value", VALUE_BYTES, new byte[] {7});
    directory.deleteFile("value");
    file.repairCopies();
    assertThat(RedundantFile.open(directory, "value", VALUE_BYTES).getValue()).containsExactly(7);
  }

  @Test
  void consecutiveCrashesLeaveTheOldOrTheNewValue() {
    SplittableRandom random = new SplittableRandom(1);
    MemoryDirectory directory = new MemoryDirectory();
    RedundantFile file = RedundantFile.create(directory, "value", VALUE_BYTES, new byte[0]);
    for (int round = 0; round < 4000; round++) {
      byte[] oldValue = file.getValue();
      byte[] newValue = new byte[VALUE_BYTES * (round < 2000 ? 1 : 1 + random.nextInt(3))];
      random.nextBytes(newValue);
      directory.failAfter(random.nextInt(5));
      try {
        file.writeValue(newValue);
        oldValue = newValue;
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("injected");
      }
      if (random.nextBoolean()) {
        directory.crash(random);
      }
      directory.clearFailures();
      file = RedundantFile.open(directory, "value", VALUE_BYTES);
      assertThat(file.getValue()).isIn(oldValue, newValue);
    }
  }
}
