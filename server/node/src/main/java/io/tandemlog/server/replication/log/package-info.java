/** The records of replication in the shared log, and their durability. */
@NullMarked
package io.tandemlog.server.replication.log;

import org.jspecify.annotations.NullMarked;
