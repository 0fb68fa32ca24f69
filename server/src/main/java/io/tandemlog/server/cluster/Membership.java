package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What a member has on its disk when it starts.
 *
 * @param recovered the stored start count, the new run's id and the end of the recovered log
 * @param witnessedStamps the stored stamps of other nodes' disks, or null
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Membership(
    int nodeId, ClusterMetadata metadata, DiskStamp recovered, byte @Nullable [] witnessedStamps) {}
