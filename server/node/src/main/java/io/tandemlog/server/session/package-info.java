/** Accepts connections, and carries messages between the loops of all nodes. */
@NullMarked
package io.tandemlog.server.session;

import org.jspecify.annotations.NullMarked;
