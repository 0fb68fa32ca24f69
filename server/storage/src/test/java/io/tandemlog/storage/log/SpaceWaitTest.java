package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.DiskFullException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log whose disk has no space for a segment. */
class SpaceWaitTest {
  private static final int RECORD_COUNT = 10;

  private final LogFixture fixture = new LogFixture();
  private int remainingFailureCount;

  @BeforeEach
  void openLogOnFullDisk() {
    BlockDirectory directory =
        (BlockDirectory)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlockDirectory.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("createFile") && remainingFailureCount-- > 0) {
                    throw new DiskFullException("the disk is full", new IOException());
                  }
                  try {
                    return method.invoke(fixture.directory, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    fixture.log = LogFixture.openLog(directory);
    TestRecords.recover(fixture.log, 0);
    remainingFailureCount = 3;
  }

  @Test
  void writerContinuesOnceTheDiskHasSpace() {
    fixture.log.prepareSegment();
    appendRecords();

    assertThat(remainingFailureCount).isNegative();
    assertThat(fixture.restart()).hasSize(RECORD_COUNT);
  }

  @Test
  void stopEndsTheWait() {
    fixture.log.cancelSpaceWaits();

    assertThatThrownBy(this::appendRecords).isInstanceOf(DiskFullException.class);
  }

  private void appendRecords() {
    for (int count = 0; count < RECORD_COUNT; count++) {
      fixture.appendSynced(5000);
    }
  }
}
