package io.tandemlog.client;

import io.tandemlog.protocol.ListingSnapshot;
import java.util.List;

/** One page of a listing, and the snapshot that the next page must name. */
public record StreamPage(ListingSnapshot snapshot, List<StreamSummary> streams) {}
