/** A group's persistent state, as its checkpoint and its log records define it. */
@NullMarked
package io.tandemlog.server.replication.state;

import org.jspecify.annotations.NullMarked;
