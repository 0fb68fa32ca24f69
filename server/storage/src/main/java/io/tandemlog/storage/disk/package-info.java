/** Storage on a real file system: the data directory, the log's threads and RocksDB. */
@NullMarked
package io.tandemlog.storage.disk;

import org.jspecify.annotations.NullMarked;
