/** The messages between the replicas of a group. */
@NullMarked
package io.tandemlog.server.replication.wire;

import org.jspecify.annotations.NullMarked;
