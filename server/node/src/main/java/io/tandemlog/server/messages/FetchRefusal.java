package io.tandemlog.server.messages;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;

/**
 * The refusals of a fetch whose first record is unreadable. They are retryable, and the gateway
 * decides whether a follow ends.
 */
public final class FetchRefusal {
  /** This replica's copy has failed its verification. */
  public static final ErrorDetail DAMAGED = createRefusal("damaged");

  /** In addition, every other running replica has refused this replica's last attempt to repair. */
  public static final ErrorDetail UNREPAIRED = createRefusal("unrepaired");

  /** In addition, every other running replica has failed to repair its own copy. */
  public static final ErrorDetail IRREPARABLE = createRefusal("irreparable");

  private FetchRefusal() {}

  public static boolean isDamageRefusal(ErrorDetail error) {
    return error.equals(DAMAGED) || error.equals(UNREPAIRED) || error.equals(IRREPARABLE);
  }

  private static ErrorDetail createRefusal(String condition) {
    return new ErrorDetail(ErrorCode.UNAVAILABLE, "the record is " + condition, "", condition, 0);
  }
}
