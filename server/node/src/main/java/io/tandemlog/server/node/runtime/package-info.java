/** Runs a node on real threads, sockets and disks. */
@NullMarked
package io.tandemlog.server.node.runtime;

import org.jspecify.annotations.NullMarked;
