package io.tandemlog.client;

/** How a client transfers the data of records. Readers always get the original bytes. */
public enum Compression {
  /** Compresses each record that gains from it, and receives records as they are stored. */
  ZSTD,

  /** Sends records unchanged, and has its gateway decompress those that it receives. */
  NONE
}
