package io.tandemlog.server.gateway.connection;

import io.tandemlog.server.gateway.commit.CommitServices;
import io.tandemlog.server.gateway.follow.FollowService;
import io.tandemlog.server.gateway.request.RequestServices;
import io.tandemlog.server.kernel.LoopContext;

/** What the connections of one loop share, once the node belongs to a cluster. */
record GatewayServices(
    LoopContext context, FollowService follows, RequestServices requests, CommitServices commits) {}
