package io.tandemlog.server.control.disk;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.replication.log.Continuity;
import java.util.function.BooleanSupplier;

/**
 * What a member has on its disk when it starts.
 *
 * @param recoveredPosition the end of the log after recovery, before any append
 * @param hasContinuityMemory whether {@code continuity} outlives the process
 */
public record StoredMembership(
    DiskIdentity identity,
    ClusterMetadata metadata,
    long recoveredPosition,
    long startId,
    Continuity continuity,
    BooleanSupplier hasContinuityMemory) {}
