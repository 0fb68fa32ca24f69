/** Starts a partition's timeline, and verifies it against the other partitions. */
@NullMarked
package io.tandemlog.server.partition.timeline;

import org.jspecify.annotations.NullMarked;
