package io.tandemlog.server.session;

import io.tandemlog.protocol.ClusterIdentity;

/** What a node states about itself in a peer handshake. */
public record NodeIdentity(
    ClusterIdentity cluster, int nodeId, long diskId, long startId, String advertisedAddress) {}
