package io.tandemlog.client;

import io.tandemlog.protocol.ListingSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing.
 *
 * @param nextPageToken the start of the next page of the same snapshot, or null after the last
 */
public record StreamPage(
    ListingSnapshot snapshot, List<StreamSummary> streams, @Nullable String nextPageToken) {}
