/**
 * Assembles a node from its storage, sessions, replicas, data planes and control plane, and accepts
 * its connections.
 */
@NullMarked
package io.tandemlog.server.node;

import org.jspecify.annotations.NullMarked;
