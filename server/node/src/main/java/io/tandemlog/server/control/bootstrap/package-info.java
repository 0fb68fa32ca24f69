/** Creates, joins and finds a cluster, and decides which nodes may have a session with this one. */
@NullMarked
package io.tandemlog.server.control.bootstrap;

import org.jspecify.annotations.NullMarked;
