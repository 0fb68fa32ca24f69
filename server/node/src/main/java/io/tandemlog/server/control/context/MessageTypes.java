package io.tandemlog.server.control.context;

/** The control plane's messages. All go to loop 0 on the control lane, unless noted. */
public final class MessageTypes {
  public static final int HEARTBEAT = 32;
  public static final int PROBE = 33;
  public static final int METADATA_REQUEST = 34;
  public static final int METADATA_DELTA = 35;
  public static final int STATUS_REQUEST = 36;
  public static final int STATUS_REPORT = 37;
  public static final int RESTART_GROUP = 38;
  public static final int TRUST_DISK = 39;

  public static final int CLIENT_OFFER = 48;
  public static final int CLIENT_REQUEST = 49;
  public static final int DELAY_REPORT = 50;
  public static final int ADDRESS_HISTORY = 57;

  // Requests to the controller's leader.
  public static final int ADD_NODE = 40;
  public static final int CONFIRM_NODE = 41;
  public static final int SET_NODE_STATE = 42;
  public static final int MOVE_PROGRESS = 43;
  public static final int DECLARE_LOST = 45;
  public static final int RAISE_FORMAT_LEVEL = 46;
  public static final int CHANGE_TOKEN = 47;
  public static final int CHANGE_RETENTION = 61;
  public static final int READ_RETENTION = 62;

  /** The controller's answer to {@link #MOVE_PROGRESS}. */
  public static final int MOVE_PERMIT = 44;

  /** The controller's answer to {@link #READ_RETENTION}. */
  public static final int RETENTION_POLICY = 63;

  // Between a replica that has moved away and its group's leader. Both go to the group's loop.
  public static final int REMOVAL_QUERY = 58;
  public static final int REMOVAL_CONFIRMATION = 59;

  private MessageTypes() {}
}
