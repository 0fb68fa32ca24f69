/** Replication's tables in the store, and the schedule of their checkpoints. */
@NullMarked
package io.tandemlog.server.replication.store;

import org.jspecify.annotations.NullMarked;
