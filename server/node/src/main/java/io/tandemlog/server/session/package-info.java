/** Carries messages between nodes, over one session per node pair. */
@NullMarked
package io.tandemlog.server.session;

import org.jspecify.annotations.NullMarked;
