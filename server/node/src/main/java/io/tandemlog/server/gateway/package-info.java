/** Terminates client connections. Nothing here is needed for recovery. */
@NullMarked
package io.tandemlog.server.gateway;

import org.jspecify.annotations.NullMarked;
