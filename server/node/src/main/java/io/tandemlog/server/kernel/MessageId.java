package io.tandemlog.server.kernel;

import org.jspecify.annotations.Nullable;

/** The code of every message on the wire. The {@link MessageType} with that id has its layout. */
public enum MessageId {
  // Replication.
  RAFT(0),
  SNAPSHOT_CHUNK(1),
  SNAPSHOT_REPLY(2),
  REPAIR_REQUEST(3),
  REPAIR_REPLY(4),
  REPAIR_HINT(5),

  // The control plane.
  HEARTBEAT(32),
  PROBE(33),
  METADATA_REQUEST(34),
  METADATA_DELTA(35),
  STATUS_REQUEST(36),
  STATUS_REPORT(37),
  RESTART_GROUP(38),
  TRUST_DISK(39),
  ADD_NODE(40),
  CONFIRM_NODE(41),
  SET_NODE_STATE(42),
  MOVE_PROGRESS(43),
  MOVE_PERMIT(44),
  DECLARE_LOST(45),
  RAISE_FORMAT_LEVEL(46),
  CHANGE_TOKEN(47),
  CLIENT_OFFER(48),
  CLIENT_REQUEST(49),
  DELAY_REPORT(50),
  MEMBER_SEARCH(56),
  ADDRESS_HISTORY(57),
  REMOVAL_QUERY(58),
  REMOVAL_CONFIRMATION(59),
  CHANGE_RETENTION(61),
  READ_RETENTION(62),
  RETENTION_POLICY(63),

  // The commit protocol.
  PREPARE(64),
  VOTE(65),
  RESULT(69),
  FINISH(70),

  // Follows and requests to partitions.
  UNSUBSCRIBE(71),
  LIVE_RECORD(72),
  TAIL(73),
  RESPONSE(74),
  SUBSCRIBE(80),
  STAT(81),
  STAT_AT(82),
  FETCH(83),
  TRIM(84),
  DELETE(85),
  LIST(86),
  EXPLAIN(87),
  CHECK_DISKS(95),
  FOLLOW_LAG_QUERY(96),
  FOLLOW_LAG_REPORT(97),

  // Within one node.
  DAMAGE_NOTICE(94, /* isLocal= */ true),
  GARBAGE_NOTICE(98, /* isLocal= */ true),
  CLIENT_LOAD(99, /* isLocal= */ true),
  MOVE_CLIENTS(100, /* isLocal= */ true),

  // Retention.
  RETENTION_POLL(110),
  RETENTION_REPORT(111),
  RETENTION_PERMIT(112),

  // Relayed sessions.
  RELAY_FORWARD(240),
  RELAY_DELIVER(241);

  /** The number of values of a message's type byte. */
  public static final int CODE_COUNT = 256;

  private static final int LAST_REPLICATION_CODE = 31;
  private static final @Nullable MessageId[] IDS_BY_CODE = new MessageId[CODE_COUNT];

  static {
    for (MessageId id : values()) {
      IDS_BY_CODE[id.code] = id;
    }
  }

  private final int code;
  private final boolean isLocal;

  MessageId(int code) {
    this(code, /* isLocal= */ false);
  }

  MessageId(int code, boolean isLocal) {
    this.code = code;
    this.isLocal = isLocal;
  }

  public static @Nullable MessageId findByCode(int code) {
    return IDS_BY_CODE[code];
  }

  public int getCode() {
    return code;
  }

  public boolean isReplication() {
    return code <= LAST_REPLICATION_CODE;
  }

  /** Returns whether the message never comes from another node. */
  public boolean isLocal() {
    return isLocal;
  }
}
