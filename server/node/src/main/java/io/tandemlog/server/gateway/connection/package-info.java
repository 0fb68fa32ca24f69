/** Terminates client connections. Nothing here is needed for recovery. */
@NullMarked
package io.tandemlog.server.gateway.connection;

import org.jspecify.annotations.NullMarked;
