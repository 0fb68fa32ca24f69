package io.tandemlog.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.archive.memory.MemoryObjectStore;
import org.junit.jupiter.api.Test;

class MemoryObjectStoreTest extends ObjectStoreContract {
  private final MemoryObjectStore memory = new MemoryObjectStore(1);

  @Override
  ObjectStore createEmptyStore() {
    return memory;
  }

  @Test
  void signedUrlsTransferOneObject() {
    assertSignedUrlsWork(memory);
  }

  @Test
  void failedPutMayTakeEffect() {
    memory.setFailurePercent(100);
    for (int index = 0; index < 20; index++) {
      String name = "a/" + index;
      assertThatThrownBy(() -> store.putObject(name, CONTENT))
          .isInstanceOf(ObjectStoreException.class);
    }
    memory.setFailurePercent(0);

    assertThat(store.listObjects("a")).hasSizeBetween(1, 19);
  }
}
