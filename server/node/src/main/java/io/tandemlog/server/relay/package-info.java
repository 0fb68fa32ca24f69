/** A gateway's two directions: frames to a client, and requests to partition leaders. */
@NullMarked
package io.tandemlog.server.relay;

import org.jspecify.annotations.NullMarked;
