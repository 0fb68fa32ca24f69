package io.tandemlog.server.messages;

/** The types of the messages between gateways and partitions, with their bodies. */
public final class DataMessages {
  /** To a partition: {@code reply_loop:u8 seen_timestamp:i64 prepare payload}. */
  public static final int PREPARE = 64;

  /**
   * To a partition: {@code id source_partition vote:i64}, then {@code content_digest:i32} for a yes
   * or an error for a no.
   */
  public static final int VOTE = 65;

  /**
   * To a partition, to ask for its vote and offsets: {@code id source_partition submit:i64
   * is_coordinator:u8 content_digest:i32}.
   */
  public static final int QUERY = 66;

  /** To a coordinator: {@code id source_partition submit:i64 [stream_index offset]}. */
  public static final int PUBLISHED = 67;

  /** To a participant: {@code id}. */
  public static final int SETTLED = 68;

  /** To a gateway: {@code client_id:i64}, then the body of a COMMIT_RESULT frame. */
  public static final int RESULT = 69;

  /** To a partition: a {@code Finish} operation. */
  public static final int FINISH = 70;

  /** To a partition: {@code reply_loop:u8 name}. */
  public static final int UNSUBSCRIBE = 71;

  /** To gateways: {@code partition name offset timestamp:i64 stored_record}. */
  public static final int LIVE_RECORD = 72;

  /**
   * To gateways, for a stream that changed without a live record: {@code partition name}, then as
   * for {@link #SUBSCRIBE}.
   */
  public static final int TAIL = 73;

  /** To a gateway: {@code partition token:i64 is_error:u8}, then an error or the result. */
  public static final int RESPONSE = 74;

  // Requests start with {@code reply_loop:u8 token:i64}, and are answered by a RESPONSE.

  /** Names up to the end; the result is {@code next_offset is_deleted:u8} for each. */
  public static final int SUBSCRIBE = 80;

  /** {@code name [is_snapshot:u8]}; the result is {@code clock:i64 state}. */
  public static final int STAT = 81;

  /**
   * {@code name timestamp:i64 known_next_offset}; the result is the state at that timestamp, or
   * empty if the leader does not have it.
   */
  public static final int STAT_AT = 82;

  /**
   * {@code name offset max_records max_bytes [is_urgent:u8 accepts_trimmed:u8]}; the result is
   * {@code first_offset next_offset is_deleted:u8}, then {@code timestamp:i64 stored_record:bytes}
   * for each record. The record that would exceed {@code max_bytes} ends the result after its
   * length.
   */
  public static final int FETCH = 83;

  /** {@code name offset}; the result is the state. */
  public static final int TRIM = 84;

  /** {@code name}; the result is the state. */
  public static final int DELETE = 85;

  /** {@code start:bytes end:bytes limit}; the result is {@code [name first_offset next_offset]}. */
  public static final int LIST = 86;

  /** {@code name}; the result is {@code json:string [node_id loop_mask]}. */
  public static final int EXPLAIN = 87;

  /** No fields; the result is {@code is_full:u8}, whether a replica's disk is nearly full. */
  public static final int CHECK_DISKS = 95;

  /** To gateways: {@code partition name reply_loop:u8 token:i64}. */
  public static final int FOLLOW_LAG_QUERY = 96;

  /** To a gateway: {@code token:i64 follow_count stalled_count lowest_offset}. */
  public static final int FOLLOW_LAG_REPORT = 97;

  /** To this node's cleaner; the body is empty. */
  public static final int GARBAGE_NOTICE = 98;

  /** To this node's scrub: {@code start_position:i64 end_position:i64} of the log. */
  public static final int DAMAGE_NOTICE = 94;

  // BalancerMessages has the types 99 and 100.

  // Between the controller's leader and partitions. {@code RetentionMessages} has the bodies.
  public static final int RETENTION_POLL = 110;
  public static final int RETENTION_REPORT = 111;
  public static final int RETENTION_PERMIT = 112;

  private DataMessages() {}
}
