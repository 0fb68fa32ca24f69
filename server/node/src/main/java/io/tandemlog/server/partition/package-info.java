/** Hosts one loop's partition replicas, and routes messages and events to their leaders. */
@NullMarked
package io.tandemlog.server.partition;

import org.jspecify.annotations.NullMarked;
