package io.tandemlog.client;

/**
 * The settings of a follow. One instance can serve many follows.
 *
 * @param initialDemand how many records the handler accepts before a {@link Follow#request} call;
 *     {@link Long#MAX_VALUE} means automatic demand, which the handler's own speed limits
 */
public record FollowOptions(Position start, boolean isHeadersOnly, long initialDemand) {
  public FollowOptions {
    ClientBuilder.checkAtLeast("initialDemand", initialDemand, 0);
  }

  /** Returns options for whole records and automatic demand. */
  public static FollowOptions from(Position start) {
    return new FollowOptions(start, false, Long.MAX_VALUE);
  }

  /** Returns these options with another start. */
  public FollowOptions withStart(Position newStart) {
    return newStart.equals(start)
        ? this
        : new FollowOptions(newStart, isHeadersOnly, initialDemand);
  }

  /** Returns options for records without their data. */
  public FollowOptions withHeadersOnly() {
    return new FollowOptions(start, true, initialDemand);
  }

  /** Returns options for a follow that stalls after this many records, until it requests more. */
  public FollowOptions withManualDemand(long recordCount) {
    return new FollowOptions(start, isHeadersOnly, recordCount);
  }
}
