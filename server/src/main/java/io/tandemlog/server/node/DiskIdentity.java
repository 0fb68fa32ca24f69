package io.tandemlog.server.node;

import io.tandemlog.storage.NodeStorage;
import java.nio.ByteBuffer;

/**
 * The storage's metadata blob: who this disk is.
 *
 * @param nodeId the id that a cluster assigned to this disk, or 0
 * @param startCount how many times the node has started to serve
 */
record DiskIdentity(long diskId, int nodeId, long startCount) {
  private static final int FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 24;

  static DiskIdentity decode(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int formatVersion = input.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the node identity has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new DiskIdentity(input.getLong(), input.getInt(), input.getLong());
  }

  /** Blocks until the identity is durable, and returns it. */
  DiskIdentity writeTo(NodeStorage storage) {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES).putInt(FORMAT_VERSION);
    storage.writeMetadata(output.putLong(diskId).putInt(nodeId).putLong(startCount).array());
    return this;
  }
}
