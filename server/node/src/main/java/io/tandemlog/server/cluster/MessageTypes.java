package io.tandemlog.server.cluster;

/** The control plane's messages. All go to loop 0 on the control lane, unless noted. */
final class MessageTypes {
  static final int HEARTBEAT = 32;
  static final int PROBE = 33;
  static final int METADATA_REQUEST = 34;
  static final int METADATA_DELTA = 35;
  static final int STATUS_REQUEST = 36;
  static final int STATUS_REPORT = 37;
  static final int RESTART_GROUP = 38;
  static final int TRUST_DISK = 39;

  static final int CLIENT_OFFER = 48;
  static final int CLIENT_REQUEST = 49;
  static final int DELAY_REPORT = 50;
  static final int ADDRESS_HISTORY = 57;

  // Requests to the controller's leader.
  static final int ADD_NODE = 40;
  static final int CONFIRM_NODE = 41;
  static final int SET_NODE_STATE = 42;
  static final int MOVE_PROGRESS = 43;
  static final int DECLARE_LOST = 45;
  static final int RAISE_FORMAT_LEVEL = 46;
  static final int CHANGE_TOKEN = 47;
  static final int CHANGE_RETENTION = 61;
  static final int READ_RETENTION = 62;

  /** The controller's answer to {@link #MOVE_PROGRESS}. */
  static final int MOVE_PERMIT = 44;

  /** The controller's answer to {@link #READ_RETENTION}. */
  static final int RETENTION_POLICY = 63;

  // Between a replica that has moved away and its group's leader. Both go to the group's loop.
  static final int REMOVAL_QUERY = 58;
  static final int REMOVAL_CONFIRMATION = 59;

  private MessageTypes() {}
}
