package io.tandemlog.protocol;

/** The type byte of each frame. Types 128 to 255 belong to node-pair sessions. */
public final class FrameType {
  public static final int HELLO = 1;
  public static final int WELCOME = 2;
  public static final int CONNECTION_ERROR = 3;
  public static final int PING = 4;
  public static final int PONG = 5;
  public static final int GOAWAY = 6;
  public static final int MOVE = 7;
  public static final int TIMESTAMP = 8;
  public static final int ADDRESSES = 9;

  public static final int COMMIT = 16;
  public static final int COMMIT_RESULT = 17;
  public static final int COMMIT_WINDOW = 18;
  public static final int FINISHED = 19;

  public static final int FOLLOW_OPEN = 32;
  public static final int FOLLOW_CREDIT = 33;
  public static final int FOLLOW_CLOSE = 34;
  public static final int DELIVERY_CREDIT = 35;
  public static final int FOLLOW_OPENED = 36;
  public static final int RECORD = 37;
  public static final int FOLLOW_CAUGHT_UP = 38;
  public static final int FOLLOW_ENDED = 39;
  public static final int FOLLOW_CLOSED = 40;
  public static final int WATCH_OPEN = 41;
  public static final int WATCH_CLOSE = 42;
  public static final int WATCH_NAMES = 43;
  public static final int WATCH_ENDED = 44;

  public static final int STAT = 48;
  public static final int LIST_STREAMS = 49;
  public static final int TRIM = 50;
  public static final int DELETE = 51;
  public static final int EXPLAIN = 52;
  public static final int ADMIN = 53;
  public static final int RESPONSE = 54;
  public static final int BACKUP = 55;

  private FrameType() {}
}
