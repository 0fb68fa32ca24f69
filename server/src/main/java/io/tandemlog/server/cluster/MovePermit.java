package io.tandemlog.server.cluster;

/** Allows the leader of {@code term} to change its group towards one version of the placement. */
record MovePermit(int groupId, long placementVersion, long term) {}
