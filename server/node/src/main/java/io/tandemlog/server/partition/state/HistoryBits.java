package io.tandemlog.server.partition.state;

/**
 * Packs a stream's epoch, and what it knows of its records' {@link Timelines timelines}, into 62
 * bits. The index has the timestamp, and so the timeline, only of records that are not trimmed.
 */
final class HistoryBits {
  /** The low byte of the stream's epoch. */
  private static final Field EPOCH = new Field(0, 8);

  /** The timeline number of the last record. */
  private static final Field LAST_NUMBER = new Field(8, 11);

  /** The value that {@link #LAST_NUMBER} had before it last changed. */
  private static final Field PREVIOUS_NUMBER = new Field(19, 11);

  /** No trimmed record has a higher timeline number. */
  private static final Field TRIMMED_NUMBER = new Field(30, 11);

  /** At least this many untrimmed records precede those of {@link #LAST_NUMBER}. */
  private static final Field PREVIOUS_COUNT = new Field(41, 21);

  /** A field's maximum also stands for every higher value. */
  private record Field(int shift, int bitCount) {
    long getMaximum() {
      return (1L << bitCount) - 1;
    }

    long getValue(long bits) {
      return (bits >> shift) & getMaximum();
    }

    long withValue(long bits, long value) {
      return (bits & ~(getMaximum() << shift)) | (Math.clamp(value, 0, getMaximum()) << shift);
    }
  }

  private HistoryBits() {}

  static int getEpoch(long bits) {
    return (int) EPOCH.getValue(bits);
  }

  static long withNextEpoch(long bits) {
    return EPOCH.withValue(bits, EPOCH.getValue(bits + 1));
  }

  /** {@code untrimmedCount} does not include the new record. */
  static long withAppend(long bits, int timelineNumber, long untrimmedCount) {
    long changed = LAST_NUMBER.withValue(bits, timelineNumber);
    if (changed == bits) {
      return bits;
    }
    changed = PREVIOUS_NUMBER.withValue(changed, LAST_NUMBER.getValue(bits));
    return PREVIOUS_COUNT.withValue(changed, untrimmedCount);
  }

  static long withTrim(long bits, long trimmedCount) {
    long remainingCount = PREVIOUS_COUNT.getValue(bits) - trimmedCount;
    long number = (remainingCount >= 0 ? PREVIOUS_NUMBER : LAST_NUMBER).getValue(bits);
    return PREVIOUS_COUNT.withValue(TRIMMED_NUMBER.withValue(bits, number), remainingCount);
  }

  /**
   * Returns whether a record is known to be from no timeline above {@code timelineNumber}.
   *
   * @param relativeOffset the record's offset minus the stream's first offset
   */
  static boolean isRecordAtOrBefore(long bits, long relativeOffset, int timelineNumber) {
    Field field =
        relativeOffset < 0
            ? TRIMMED_NUMBER
            : relativeOffset < PREVIOUS_COUNT.getValue(bits) ? PREVIOUS_NUMBER : LAST_NUMBER;
    return field.getValue(bits) <= Math.min(timelineNumber, field.getMaximum() - 1);
  }
}
