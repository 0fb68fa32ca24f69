/** A partition's replicated state: a deterministic function of its log, equal on every replica. */
@NullMarked
package io.tandemlog.server.partition.state;

import org.jspecify.annotations.NullMarked;
