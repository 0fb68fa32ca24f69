package io.tandemlog.client;

import io.tandemlog.protocol.StreamState;
import java.util.Map;

/**
 * What a read covered.
 *
 * @param timestamp the snapshot has exactly the transactions with a commit timestamp up to this
 * @param states each stream's state, in the order of the request
 * @param recordCount the number of records passed to the consumer
 */
public record Snapshot(long timestamp, Map<String, StreamState> states, long recordCount) {}
