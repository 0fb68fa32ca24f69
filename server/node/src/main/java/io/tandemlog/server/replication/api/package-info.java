/** What state machines and the control plane see of a replica. */
@NullMarked
package io.tandemlog.server.replication.api;

import org.jspecify.annotations.NullMarked;
