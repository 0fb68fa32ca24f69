package io.tandemlog.server.kernel;

import org.jspecify.annotations.Nullable;

/** The code of every message on the wire. The {@link MessageType} with that id has its layout. */
public enum MessageId {
  // Replication.
  RAFT(0, Scope.EVERY_LOOP),
  SNAPSHOT_CHUNK(1, Scope.EVERY_LOOP),
  SNAPSHOT_REPLY(2, Scope.EVERY_LOOP),
  REPAIR_REQUEST(3, Scope.EVERY_LOOP),
  REPAIR_REPLY(4, Scope.EVERY_LOOP),
  REPAIR_HINT(5, Scope.EVERY_LOOP),
  APPLIED_QUERY(6, Scope.EVERY_LOOP),
  APPLIED_REPORT(7, Scope.EVERY_LOOP),

  // The control plane.
  HEARTBEAT(32, Scope.CONTROL_LOOP),
  PROBE(33, Scope.CONTROL_LOOP),
  METADATA_REQUEST(34, Scope.CONTROL_LOOP),
  METADATA_DELTA(35, Scope.CONTROL_LOOP),
  STATUS_REQUEST(36, Scope.CONTROL_LOOP),
  STATUS_REPORT(37, Scope.CONTROL_LOOP),
  RESTART_GROUP(38, Scope.CONTROL_LOOP),
  TRUST_DISK(39, Scope.CONTROL_LOOP),
  ADD_NODE(40, Scope.CONTROL_LOOP),
  CONFIRM_NODE(41, Scope.CONTROL_LOOP),
  SET_NODE_STATE(42, Scope.CONTROL_LOOP),
  MOVE_PROGRESS(43, Scope.CONTROL_LOOP),
  MOVE_PERMIT(44, Scope.CONTROL_LOOP),
  DECLARE_LOST(45, Scope.CONTROL_LOOP),
  RAISE_FORMAT_LEVEL(46, Scope.CONTROL_LOOP),
  CHANGE_TOKEN(47, Scope.CONTROL_LOOP),
  CLIENT_OFFER(48, Scope.CONTROL_LOOP),
  CLIENT_REQUEST(49, Scope.CONTROL_LOOP),
  DELAY_PROBE(50, Scope.CONTROL_LOOP),
  DISK_DELAY(185, Scope.CONTROL_LOOP),
  REPLICA_SIZES(186, Scope.CONTROL_LOOP),
  DISCARD_REPLICA(53, Scope.CONTROL_LOOP),

  READ_METADATA_VERSION(54, Scope.CONTROL_LOOP),
  METADATA_VERSION(55, Scope.CONTROL_LOOP),
  MEMBER_SEARCH(56, Scope.CONTROL_LOOP),

  REMOVAL_QUERY(58, Scope.EVERY_LOOP),
  REMOVAL_CONFIRMATION(59, Scope.EVERY_LOOP),
  REMOVAL_AFTER_COMPARISON(179, Scope.EVERY_LOOP),
  CHANGE_RETENTION(61, Scope.CONTROL_LOOP),
  REPORT_WINDOWS(130, Scope.CONTROL_LOOP),
  CHANGE_WINDOWS(131, Scope.CONTROL_LOOP),
  SUSPEND_TOKENS(132, Scope.CONTROL_LOOP),
  CONFIRM_TOKENS(133, Scope.CONTROL_LOOP),
  TOKEN_STATE_QUERY(134, Scope.CONTROL_LOOP),
  TOKEN_STATE(135, Scope.CONTROL_LOOP),
  STATUS_RELAY_REQUEST(180, Scope.CONTROL_LOOP),
  STATUS_RELAY_REPORTS(181, Scope.CONTROL_LOOP),
  START_SPLIT(160, Scope.CONTROL_LOOP),
  SPLIT_REPORT(161, Scope.CONTROL_LOOP),
  SPLIT_READY(162, Scope.EVERY_LOOP),
  RECOVER_DESCENDANT(163, Scope.CONTROL_LOOP),
  COMPARE_SPLITS(164, Scope.CONTROL_LOOP),
  SPLITS_EQUAL(165, Scope.CONTROL_LOOP),
  DESCENDANT_TERMS_QUERY(166, Scope.EVERY_LOOP),
  DESCENDANT_TERMS(167, Scope.EVERY_LOOP),
  LAST_RECORDS_QUERY(168, Scope.EVERY_LOOP),
  LAST_RECORDS_RESULT(169, Scope.EVERY_LOOP),
  READ_RETENTION(62, Scope.CONTROL_LOOP),
  RETENTION_POLICY(63, Scope.CONTROL_LOOP),

  // The commit protocol.
  PREPARE(64, Scope.EVERY_LOOP),
  VOTE(65, Scope.EVERY_LOOP),
  RESULT(69, Scope.EVERY_LOOP),
  FINISH(70, Scope.EVERY_LOOP),
  DISK_FULL(68, Scope.EVERY_LOOP),

  // Follows and requests to partitions.
  UNSUBSCRIBE(71, Scope.EVERY_LOOP),
  LIVE_RECORD(72, Scope.EVERY_LOOP),
  TAIL(73, Scope.EVERY_LOOP),
  RESPONSE(74, Scope.EVERY_LOOP),
  START_FOLLOW(78, Scope.EVERY_LOOP),
  CONFIRM_SNAPSHOT(79, Scope.EVERY_LOOP),
  SUBSCRIBE(80, Scope.EVERY_LOOP),
  STAT(81, Scope.EVERY_LOOP),
  STAT_AT(82, Scope.EVERY_LOOP),
  FETCH(83, Scope.EVERY_LOOP),
  TRIM(84, Scope.EVERY_LOOP),
  DELETE(85, Scope.EVERY_LOOP),
  LIST(86, Scope.EVERY_LOOP),
  EXPLAIN(87, Scope.EVERY_LOOP),
  TIMELINE_QUERY(88, Scope.EVERY_LOOP),
  TIMELINE_REPORT(89, Scope.EVERY_LOOP),
  UNPROVEN_VOTER(90, Scope.EVERY_LOOP),
  READ_CLOCK(91, Scope.EVERY_LOOP),
  CHECK_DISKS(95, Scope.EVERY_LOOP),
  FIND_MISPLACED_NAME(150, Scope.EVERY_LOOP),
  START_SNAPSHOT(151, Scope.EVERY_LOOP),
  WATCH_NAMES(170, Scope.EVERY_LOOP),
  UNWATCH_NAMES(171, Scope.EVERY_LOOP),
  LIST_WATCHED(172, Scope.EVERY_LOOP),
  DELETE_LISTED(173, Scope.EVERY_LOOP),
  STAT_OFFSETS(174, Scope.EVERY_LOOP),
  SELECTED_STAT_AT(175, Scope.EVERY_LOOP),
  LIST_EXPIRED(176, Scope.EVERY_LOOP),
  FOLLOW_LAG_QUERY(96, Scope.EVERY_LOOP),
  FOLLOW_LAG_REPORT(97, Scope.EVERY_LOOP),

  // Between the loops of one node.
  DAMAGE_NOTICE(94, Scope.LOCAL_CONTROL_LOOP),
  GARBAGE_NOTICE(98, Scope.LOCAL_CONTROL_LOOP),
  CLIENT_LOAD(99, Scope.LOCAL_CONTROL_LOOP),
  MOVE_CLIENTS(100, Scope.LOCAL_EVERY_LOOP),

  // Retention.
  RETENTION_POLL(110, Scope.EVERY_LOOP),
  RETENTION_REPORT(111, Scope.CONTROL_LOOP),
  RETENTION_PERMIT(112, Scope.EVERY_LOOP),

  // Quotas.
  CHANGE_QUOTA(113, Scope.CONTROL_LOOP),
  QUOTA_REPORT(114, Scope.CONTROL_LOOP),
  QUOTA_BALANCES(115, Scope.CONTROL_LOOP),

  // Backups, restores and the archive.
  BACKUP_CALL(120, Scope.EVERY_LOOP),
  BACKUP_REPLY(121, Scope.EVERY_LOOP),
  RESTORE_PART(122, Scope.EVERY_LOOP),
  ARCHIVE_USAGE(123, Scope.EVERY_LOOP),
  ARCHIVE_VERIFICATION(126, Scope.EVERY_LOOP),
  ARCHIVED_CHUNKS_QUERY(190, Scope.EVERY_LOOP),
  ARCHIVED_CHUNKS(191, Scope.EVERY_LOOP),

  // Relayed sessions.
  RELAY_FORWARD(240, Scope.EVERY_LOOP),
  RELAY_DELIVER(241, Scope.EVERY_LOOP);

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
  private final Scope scope;

  /** The loops that handle a message. A local message never comes from another node. */
  private enum Scope {
    EVERY_LOOP,
    CONTROL_LOOP,
    LOCAL_EVERY_LOOP,
    LOCAL_CONTROL_LOOP
  }

  MessageId(int code, Scope scope) {
    this.code = code;
    this.scope = scope;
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

  public boolean isLocal() {
    return scope == Scope.LOCAL_EVERY_LOOP || scope == Scope.LOCAL_CONTROL_LOOP;
  }

  public boolean isHandledOnLoop(int loopIndex) {
    return loopIndex == 0 || scope == Scope.EVERY_LOOP || scope == Scope.LOCAL_EVERY_LOOP;
  }
}
