/** The interfaces and constants that the server's state machines share. */
@NullMarked
package io.tandemlog.server.core;

import org.jspecify.annotations.NullMarked;
