package io.tandemlog.server.session;

/** What a node states about itself in a peer handshake. */
public record NodeIdentity(
    long clusterId, int nodeId, long diskId, long startId, String advertisedAddress) {}
