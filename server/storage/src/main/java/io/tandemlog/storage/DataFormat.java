package io.tandemlog.storage;

import java.util.List;

/**
 * The number that stands for all layouts in a data directory. See {@code
 * docs/internals/formats.md}.
 */
public final class DataFormat {
  /** The newest format that this build writes. {@code StoredLayoutTest} pins its layouts. */
  public static final int VERSION = 9;

  /**
   * The format of a directory until {@link NodeStorage#raiseFormat}, so that the previous release
   * can still open it.
   */
  public static final int MIN_WRITTEN_VERSION = 8;

  /** The formats that this build opens. {@code DataFormatTest} reads a directory of each. */
  public static final List<Integer> READABLE_VERSIONS = List.of(1, 2, 4, 5, 6, 7, 8, VERSION);

  private DataFormat() {}
}
