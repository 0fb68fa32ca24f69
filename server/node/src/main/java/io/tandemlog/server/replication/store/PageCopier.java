package io.tandemlog.server.replication.store;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies a key range of a store in writes of bounded size. */
final class PageCopier {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGE_ENTRY_COUNT = 2048;

  private long copiedBytes;
  private int copiedCount;
  private byte @Nullable [] nextKey;

  private PageCopier() {}

  /**
   * Copies the first entries of the range, and returns the next key, or null at its end. It omits
   * an entry for which {@code mapKey} returns null.
   */
  static byte @Nullable [] copyPage(
      KeyValueReader source,
      byte[] startKey,
      byte[] endKey,
      KeyValueStore target,
      SpaceCharge charge,
      Function<byte[], byte @Nullable []> mapKey) {
    PageCopier page = new PageCopier();
    target.write(
        charge,
        batch ->
            source.scan(
                startKey,
                endKey,
                (key, value) -> {
                  if (page.copiedBytes >= PAGE_BYTES || page.copiedCount == PAGE_ENTRY_COUNT) {
                    page.nextKey = key;
                    return false;
                  }
                  byte[] mappedKey = mapKey.apply(key);
                  if (mappedKey != null) {
                    batch.put(mappedKey, value);
                  }
                  page.copiedBytes += key.length + value.length;
                  page.copiedCount++;
                  return true;
                }));
    return page.nextKey;
  }
}
