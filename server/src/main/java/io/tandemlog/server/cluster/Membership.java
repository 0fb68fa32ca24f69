package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.ClusterMetadata;

/**
 * What a member has on its disk when it starts.
 *
 * @param recoveredPosition the end of the log after recovery, before any append
 */
public record Membership(DiskIdentity identity, ClusterMetadata metadata, long recoveredPosition) {}
