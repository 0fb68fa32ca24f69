/** Carries messages between the loops of all nodes, over one session per node pair. */
@NullMarked
package io.tandemlog.server.session;

import org.jspecify.annotations.NullMarked;
