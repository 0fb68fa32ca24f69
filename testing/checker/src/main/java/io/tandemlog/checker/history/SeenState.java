package io.tandemlog.checker.history;

import java.util.Map;

/** A stream's state as a request returned it. */
public record SeenState(
    String stream,
    long firstOffset,
    long nextOffset,
    boolean isDeleted,
    Map<String, Long> cursors) {}
