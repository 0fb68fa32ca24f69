/** Copies a partition's checkpoint, with the records that it refers to, to another replica. */
@NullMarked
package io.tandemlog.server.partition.snapshot;

import org.jspecify.annotations.NullMarked;
