package io.tandemlog.client;

import java.util.List;

/** One page of a listing, and the timestamp of its snapshot. */
public record StreamPage(long timestamp, List<StreamSummary> streams) {}
