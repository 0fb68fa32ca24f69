package io.tandemlog.server.gateway;

import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.follow.FollowService;

/** What the connections of one loop share, once the node belongs to a cluster. */
record GatewayServices(
    LoopContext context,
    FollowService follows,
    RequestServices requests,
    FullPartitions fullPartitions) {}
