/** The frames and errors that a gateway sends to a client, and their memory budget. */
@NullMarked
package io.tandemlog.server.gateway.output;

import org.jspecify.annotations.NullMarked;
