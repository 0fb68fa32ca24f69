package io.tandemlog.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.TrimBoundary;
import io.tandemlog.storage.memory.MemoryStore;
import org.junit.jupiter.api.Test;

class EndOffsetSearchTest {
  @Test
  void inexactEndIsNotInsideATransactionThatATrimHasDivided() {
    // The transaction with timestamp 200 has offsets 10 to 14, and the trim is to offset 12.
    StreamName name = new StreamName(new byte[] {'s'});
    IndexChunk retained = new IndexChunk(12, 3);
    for (long offset = 12; offset < 15; offset++) {
      retained.set(offset, offset, 1, 1, 200);
    }
    StreamValue.Builder value = StreamValue.newBuilder().setFirstOffset(12).setNextOffset(15);
    new TrimBoundary(200, 2, 1, 0).writeFields(value);
    MemoryStore store = new MemoryStore();
    store.write(
        batch -> {
          retained.store(batch, 0, name);
          batch.put(PartitionKeys.getStreamKey(0, name), StreamValueCodec.encode(value.build()));
        });

    EndOffsetSearch search = new EndOffsetSearch(name, 100, 0, 15).searchStore(store, 0);

    assertThat(search.isExact(0)).isFalse();
    assertThat(search.getTrimmedEndOffset()).isEqualTo(10);
  }
}
