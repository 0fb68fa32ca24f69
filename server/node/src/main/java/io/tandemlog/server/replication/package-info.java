/** Runs Raft groups over the node's shared log and sessions. */
@NullMarked
package io.tandemlog.server.replication;

import org.jspecify.annotations.NullMarked;
