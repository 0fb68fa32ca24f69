package io.tandemlog.server.kernel;

import io.tandemlog.storage.DataFormat;

/**
 * The format levels of a cluster. A node sends, logs or stores a layout only once its metadata has
 * that layout's level, and accepts every layout at every level. See {@code
 * docs/internals/formats.md}.
 */
public final class FormatLevel {
  /** Nodes of release 0.3.0 may be members. */
  public static final int RELEASE_0_3_0 = 1;

  /** Every member implements message version 11 and data format 9. */
  public static final int RELEASE_0_3_1 = 2;

  private FormatLevel() {}

  /** Returns the data format that a directory needs in a cluster at {@code formatLevel}. */
  public static int getDataFormat(int formatLevel) {
    return formatLevel >= RELEASE_0_3_1 ? DataFormat.VERSION : DataFormat.MIN_WRITTEN_VERSION;
  }
}
