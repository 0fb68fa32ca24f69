/** Sends a leader's new records to the gateways that subscribe to them. */
@NullMarked
package io.tandemlog.server.partition.publish;

import org.jspecify.annotations.NullMarked;
